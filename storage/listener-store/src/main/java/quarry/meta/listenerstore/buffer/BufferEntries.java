package quarry.meta.listenerstore.buffer;

import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.run.Entries;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.namespace.store.buffer.RowArena;
import quarry.meta.protocol.rows.Words;

/** Walks a snapshot of a write buffer, copying a leaf of its order at a time. */
final class BufferEntries extends Entries {
  /** Many lists want only a key or two, so at first it fetches no more than these. */
  private static final int FIRST_FETCHED = 4;

  private final KeyOrder.Slice slice = new KeyOrder.Slice();
  private final int[] versions = new int[Nodes.CAPACITY];
  private final ByteWriter loaded = new ByteWriter(0);

  /** Whether it leaves out most of the deletes that hide nothing, without visiting them. */
  private final boolean skipsVoid;

  private RowArena arena;
  private KeyOrder order;
  private int end;

  // Positions in the slice: the current one, and the end of those whose versions are known.
  private int position;
  private int fetched;

  @SuppressWarnings("unused")
  private int touched;

  BufferEntries(RowArena arena, KeyOrder order, int end, byte @Nullable [] to, boolean skipsVoid) {
    super(to);
    this.skipsVoid = skipsVoid;
    this.arena = arena;
    this.order = order;
    this.end = end;
  }

  /** Turns to another snapshot, perhaps of another buffer. */
  void reset(RowArena nextArena, KeyOrder nextOrder, int nextEnd) {
    if (!nextOrder.equals(order)) {
      arena = nextArena;
      order = nextOrder;
    }
    end = nextEnd;
  }

  /** As a first {@link #seek}, whose slice has been found already. */
  boolean begin(KeyOrder.Slice first, ByteWriter nextTo) {
    endAt(nextTo);
    slice.copy(first);
    enterSlice();
    return settle(FIRST_FETCHED);
  }

  @Override
  public boolean seek(byte[] target, int length) {
    if (slice.count > 0 && arena.compare(keyAt(slice.count - 1), target, 0, length) >= 0) {
      while (arena.compare(keyAt(position), target, 0, length) < 0) {
        position++;
      }
    } else {
      order.copyFrom(target, length, slice);
      enterSlice();
    }
    return settle(FIRST_FETCHED);
  }

  @Override
  public boolean next() {
    position++;
    return settle(Nodes.CAPACITY);
  }

  @Override
  public Prior prior() {
    return KeyOrder.priorOf(slice.entries[position]);
  }

  @Override
  public boolean loadValue() {
    int version = versions[position];
    setValue(loaded.clear().raw(arena.chunk(version), arena.start(version), arena.length(version)));
    return true;
  }

  /** Moves on to the first key that the snapshot can see. */
  private boolean settle(int ahead) {
    for (; position < slice.count || nextSlice(); position++) {
      if (position >= fetched) {
        fetch(Math.min(slice.count, position + ahead));
      }
      if (versions[position] != RowArena.NONE) {
        int address = keyAt(position);
        keyLength = arena.length(address);
        if (key.length < keyLength + Words.SLACK) {
          key = new byte[2 * keyLength + Words.SLACK];
        }
        System.arraycopy(arena.chunk(address), arena.start(address), key, 0, keyLength);
        isDelete = arena.isDelete(versions[position]);
        return true;
      }
    }
    return false;
  }

  /**
   * Neighbours in key order lie far apart in memory, and an overwritten value apart from its key.
   */
  private void fetch(int upTo) {
    for (int i = position; i < upTo; i++) {
      versions[i] = keyAt(i);
    }
    touched = arena.touchWithVersions(versions, position, upTo, end);
    fetched = upTo;
  }

  private boolean nextSlice() {
    if (slice.next == 0) {
      return false;
    }
    order.copyNext(slice);
    touchAhead();
    enterSlice();
    return slice.count > 0;
  }

  /**
   * A walk that has left one leaf is probably long, so it waits for all that comes next at once.
   */
  private void touchAhead() {
    int count = 0;
    for (int i = 0; i < slice.count; i++) {
      versions[count] = keyAt(i);
      count += i > 0 && skipsVoid && slice.isVoid(i, end) ? 0 : 1;
    }
    int sum = (int) order.touch(slice.next);
    for (int i = 0; i < count; i++) {
      sum += arena.touch(versions[i]);
    }
    touched = sum;
  }

  /** Cuts the slice at the end. What the keys share with each other spares most of them a visit. */
  private void enterSlice() {
    position = 0;
    fetched = 0;
    int match = 0;
    for (int i = 0; to != null && i < slice.count; i++) {
      int shared = i == 0 ? 0 : Nodes.sharedOf(slice.entries[i]);
      boolean isInside = shared > match;
      if (shared == match) {
        match = arena.mismatch(keyAt(i), to, toLength);
        isInside =
            match >= 0 && match < toLength && arena.byteAt(keyAt(i), match) < (to[match] & 0xFF);
      }
      if (!isInside) {
        slice.count = i;
        slice.next = 0;
      }
    }
    if (skipsVoid) {
      dropVoid();
    }
  }

  /** A leaf of nothing else stays whole, so that a walk soon notices a long stretch of deletes. */
  private void dropVoid() {
    long first = slice.entries[0];
    int kept = 0;
    for (int i = 0; i < slice.count; i++) {
      slice.entries[kept] = slice.entries[i];
      kept += slice.isVoid(kept, end) ? 0 : 1;
    }
    if (kept == 0 && slice.next != 0) {
      slice.entries[0] = first;
    } else {
      slice.count = kept;
    }
  }

  private int keyAt(int at) {
    return Nodes.keyOf(slice.entries[at]);
  }
}
