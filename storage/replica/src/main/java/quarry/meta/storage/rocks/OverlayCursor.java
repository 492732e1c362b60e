package quarry.meta.storage.rocks;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreCursor;

/** Walks a {@link RowBuffer} laid over older rows, which it replaces or hides. */
final class OverlayCursor implements StoreCursor {
  private final SortedRows buffer;
  private final StoreCursor below;
  private final byte[] to;

  /** The position in the buffer after that of {@link #buffered}. */
  private int position;

  /** Where the first move goes; null once it has been made. */
  private byte @Nullable [] from;

  private boolean belowHasRow = true;

  /** The buffer's first row that has not been passed. */
  private @Nullable Row buffered;

  /** The current row if that is the buffer's, and null if it is {@link #below}'s. */
  private @Nullable Row current;

  OverlayCursor(SortedRows buffer, StoreCursor below, byte[] from, byte[] to) {
    this.buffer = buffer;
    this.below = below;
    this.from = from;
    this.to = to;
  }

  @Override
  public boolean next() {
    if (from != null) {
      return seek(from);
    }
    if (current == null) {
      belowHasRow = below.next();
    }
    return choose();
  }

  @Override
  public boolean seek(byte[] target) {
    boolean first = from != null;
    from = null;
    if (first || (belowHasRow && compareBelow(target) < 0)) {
      belowHasRow = below.seek(target);
    }
    if (first || (buffered != null && Keys.isBelow(buffered.key(), target))) {
      position = buffer.ceiling(target);
      advanceBuffer();
    }
    return choose();
  }

  @Override
  public byte[] keyBuffer() {
    return current == null ? below.keyBuffer() : current.key();
  }

  @Override
  public int keyLength() {
    return current == null ? below.keyLength() : current.key().length;
  }

  @Override
  public byte[] valueBuffer() {
    return current == null ? below.valueBuffer() : requireNonNull(current.value());
  }

  @Override
  public int valueLength() {
    return current == null ? below.valueLength() : valueBuffer().length;
  }

  @Override
  public void close() {
    below.close();
  }

  /** Settles on the lower of the two sides' rows, passing over deletes. */
  private boolean choose() {
    for (Row row = buffered; row != null; row = buffered) {
      int order = belowHasRow ? compareBelow(row.key()) : 1;
      if (order < 0) {
        break;
      }
      if (order == 0) {
        belowHasRow = below.next();
      }
      advanceBuffer();
      if (row.value() != null) {
        current = row;
        return true;
      }
    }
    current = null;
    return belowHasRow;
  }

  private void advanceBuffer() {
    buffered = null;
    while (buffered == null && position < buffer.size() && buffer.isBelow(position, to)) {
      buffered = buffer.get(position++);
    }
  }

  private int compareBelow(byte[] key) {
    return Arrays.compareUnsigned(below.keyBuffer(), 0, below.keyLength(), key, 0, key.length);
  }
}
