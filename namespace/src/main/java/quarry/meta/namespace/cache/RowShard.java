package quarry.meta.namespace.cache;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.RowKey;

/**
 * One part of the {@link RowCache}: a ring of entries, in which the newest overwrites the oldest,
 * and a set-associative table that points into it. A hit on an entry that is near its end copies it
 * to the front, so hot rows stay.
 *
 * <p>Invariant: an entry that the table points to gives the row's value at every index from the
 * entry's own up to the newest published one.
 */
final class RowShard {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle CHAR =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  // An entry is its index, the two lengths, the key and the value.
  private static final int KEY_LENGTH = 8;
  private static final int VALUE_LENGTH = 10;
  private static final int HEADER = 12;

  // A slot is 0, or 16 bits of the key's hash above the entry's position.
  private static final int POSITION_BITS = 48;
  private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;

  /** One cache line of slots. */
  private static final int WAYS = 8;

  /** Ring bytes per slot. Entries average 160 bytes, so the table stays about half full. */
  private static final int BYTES_PER_SLOT = 88;

  private final int capacity;
  private final int sets;

  // Allocated by the first fill, because most voters never serve a read.
  private byte[] ring = {};
  private long[] slots = {};

  // Positions count bytes ever written. They start one lap in, so that a slot of 0 is never live.
  private long head;
  private long lapStart;
  private long lastChangeIndex;

  RowShard(int bytes) {
    sets = Math.max(1, bytes / (BYTES_PER_SLOT + Long.BYTES) / WAYS);
    capacity = sets * WAYS * BYTES_PER_SLOT;
    lapStart = 2L * capacity;
    head = lapStart;
  }

  synchronized byte @Nullable [] get(RowKey key, long index) {
    int slot = find(key);
    if (slot < 0) {
      return null;
    }
    long position = slots[slot] & POSITION_MASK;
    int entry = offset(position);
    long since = (long) LONG.get(ring, entry);
    if (since > index) {
      return null;
    }
    int start = entry + HEADER + key.bytes().length;
    byte[] value = Arrays.copyOfRange(ring, start, start + valueLength(entry));
    if (head - position > capacity - capacity / 4) {
      store(slot, key, value, since);
    }
    return value;
  }

  synchronized void fill(RowKey key, byte[] value, long index) {
    // A later change may have been to this key, and it found no entry to correct.
    if (lastChangeIndex > index || find(key) >= 0) {
      return;
    }
    if (slots.length == 0) {
      ring = new byte[capacity];
      slots = new long[sets * WAYS];
    }
    store(oldestSlot(key), key, value, index);
  }

  synchronized void changed(RowKey key, byte[] value, long index) {
    lastChangeIndex = index;
    int slot = find(key);
    if (slot < 0) {
      return;
    }
    int entry = offset(slots[slot] & POSITION_MASK);
    if (value.length <= valueLength(entry)) {
      writeValue(entry, key, value, index);
    } else {
      store(slot, key, value, index);
    }
  }

  private int find(RowKey key) {
    if (slots.length == 0) {
      return -1;
    }
    int first = firstSlot(key);
    for (int slot = first; slot < first + WAYS; slot++) {
      long position = slots[slot] ^ tag(key);
      if (position >>> POSITION_BITS == 0 && isLive(position) && holds(offset(position), key)) {
        return slot;
      }
    }
    return -1;
  }

  private int oldestSlot(RowKey key) {
    int first = firstSlot(key);
    int oldest = first;
    for (int slot = first + 1; slot < first + WAYS; slot++) {
      if ((slots[slot] & POSITION_MASK) < (slots[oldest] & POSITION_MASK)) {
        oldest = slot;
      }
    }
    return oldest;
  }

  /** Appends an entry and points a slot at it. A row that would crowd out many is dropped. */
  private void store(int slot, RowKey key, byte[] value, long index) {
    int size = HEADER + key.bytes().length + value.length;
    if (size > Math.min(capacity / 4, Character.MAX_VALUE)) {
      slots[slot] = 0;
      return;
    }
    if (head + size > lapStart + capacity) {
      startLap();
    }
    int entry = offset(head);
    CHAR.set(ring, entry + KEY_LENGTH, (char) key.bytes().length);
    System.arraycopy(key.bytes(), 0, ring, entry + HEADER, key.bytes().length);
    writeValue(entry, key, value, index);
    slots[slot] = tag(key) | head;
    head += size;
  }

  private void startLap() {
    lapStart += capacity;
    if (lapStart + capacity > POSITION_MASK) {
      Arrays.fill(slots, 0);
      lapStart = 2L * capacity;
    }
    head = lapStart;
  }

  private void writeValue(int entry, RowKey key, byte[] value, long index) {
    LONG.set(ring, entry, index);
    CHAR.set(ring, entry + VALUE_LENGTH, (char) value.length);
    System.arraycopy(value, 0, ring, entry + HEADER + key.bytes().length, value.length);
  }

  private boolean holds(int entry, RowKey key) {
    int start = entry + HEADER;
    int length = (char) CHAR.get(ring, entry + KEY_LENGTH);
    return Arrays.equals(ring, start, start + length, key.bytes(), 0, key.bytes().length);
  }

  private int valueLength(int entry) {
    return (char) CHAR.get(ring, entry + VALUE_LENGTH);
  }

  private boolean isLive(long position) {
    return head - position <= capacity;
  }

  private int offset(long position) {
    return (int) (position >= lapStart ? position - lapStart : position - lapStart + capacity);
  }

  private int firstSlot(RowKey key) {
    long fraction = (key.hash() >>> 16) & 0xFFFF_FFFFL;
    return (int) ((fraction * sets) >>> 32) * WAYS;
  }

  private static long tag(RowKey key) {
    return key.hash() & ~POSITION_MASK;
  }
}
