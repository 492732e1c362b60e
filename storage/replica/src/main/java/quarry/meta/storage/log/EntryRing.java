package quarry.meta.storage.log;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.Entry;

/**
 * Consecutive entries, serialized in one array in which the newest overwrites the oldest. The
 * collector has nothing to trace or copy. Not thread-safe.
 */
final class EntryRing {
  /** Smaller entries run out of slots before they run out of bytes. */
  private static final int BYTES_PER_SLOT = 256;

  private final byte[] ring;

  // For the entries from `first` to below `end`, each at its index's remainder. A position counts
  // bytes ever written or skipped.
  private final long[] positions;
  private final int[] lengths;

  private long first;
  private long end;
  private long head;

  EntryRing(int maxBytes) {
    int slots = Math.max(1, maxBytes / BYTES_PER_SLOT);
    positions = new long[slots];
    lengths = new int[slots];
    ring = new byte[Math.max(1, maxBytes - slots * (Long.BYTES + Integer.BYTES))];
  }

  /** Takes the entry that follows the last one. One that is too large empties the ring. */
  void add(Entry entry) {
    int length = entry.getSerializedSize();
    if (length > ring.length) {
      first = end;
      return;
    }
    if (first == end) {
      first = entry.getIndex();
      end = first;
    }
    if (offset(head) + length > ring.length) {
      head += ring.length - offset(head);
    }
    while (first < end
        && (end - first == positions.length
            || head + length - positions[slot(first)] > ring.length)) {
      first++;
    }
    try {
      entry.writeTo(CodedOutputStream.newInstance(ring, offset(head), length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    positions[slot(end)] = head;
    lengths[slot(end++)] = length;
    head += length;
  }

  void dropAfter(long index) {
    end = Math.clamp(index + 1, first, end);
  }

  /** Returns a copy of an entry, or null if it is not held. */
  @Nullable Entry get(long index) {
    if (index < first || index >= end) {
      return null;
    }
    try {
      return Entry.parser().parseFrom(ring, offset(positions[slot(index)]), lengths[slot(index)]);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int offset(long position) {
    return (int) (position % ring.length);
  }

  private int slot(long index) {
    return (int) (index % positions.length);
  }
}
