package quarry.meta.namespace.cache;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.RowKey;

/**
 * Entries in a ring, in which the newest overwrites the oldest, and a set-associative table that
 * points into it. A hit on an entry that is near its end copies it to the front, so hot ones stay.
 * Each entry has the log index from which it holds. Not thread-safe.
 */
final class Ring {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  // An entry is its index, the two lengths, the key and the value.
  private static final int KEY_LENGTH = 8;
  private static final int VALUE_LENGTH = 12;
  private static final int HEADER = 16;

  // A slot is 0, or 16 bits of the key's hash above the entry's position.
  private static final int POSITION_BITS = 48;
  private static final long POSITION_MASK = (1L << POSITION_BITS) - 1;

  /** One cache line of slots. */
  private static final int WAYS = 8;

  private static final int CACHE_LINE_BYTES = 64;

  /** A typical row, and less than any ring. */
  private static final int TOUCHED_BYTES = 4 * CACHE_LINE_BYTES;

  /** Remembers about four times as many keys as it holds. */
  private static final int MISSES_PER_SLOT = 2;

  private final int capacity;
  private final int sets;
  private final byte[] ring;
  private final long[] slots;

  /** The tags of keys that lately missed. */
  private final short[] missed;

  // Positions count bytes ever written. They start two laps in, so that a slot of 0 is never live.
  private long head;
  private long lapStart;

  Ring(int bytes, int bytesPerSlot) {
    sets = Math.max(1, bytes / (bytesPerSlot + Long.BYTES + MISSES_PER_SLOT * Short.BYTES) / WAYS);
    capacity = sets * WAYS * bytesPerSlot;
    ring = new byte[capacity];
    slots = new long[sets * WAYS];
    missed = new short[slots.length * MISSES_PER_SLOT];
    lapStart = 2L * capacity;
    head = lapStart;
  }

  /** Returns the key's value if its entry's index is at most {@code maxIndex}. */
  byte @Nullable [] get(RowKey key, long maxIndex) {
    int slot = find(key);
    if (slot < 0) {
      return null;
    }
    long position = slots[slot] & POSITION_MASK;
    int entry = offset(position);
    long index = (long) LONG.get(ring, entry);
    if (index > maxIndex) {
      return null;
    }
    int start = entry + HEADER + key.bytes().length;
    byte[] value = Arrays.copyOfRange(ring, start, start + valueLength(entry));
    if (head - position > capacity - capacity / 4) {
      append(slot, key, value, index);
    }
    return value;
  }

  /**
   * Notes a miss, and returns whether the key deserves an entry. Once the ring is full that takes a
   * second miss, since most keys are never asked for again and would only push out those that are.
   */
  boolean admits(RowKey key) {
    if (head < 3L * capacity) {
      return true;
    }
    int place = scaled(key, missed.length);
    short tag = (short) (tag(key) >>> POSITION_BITS);
    boolean again = missed[place] == tag;
    missed[place] = tag;
    return again;
  }

  void put(RowKey key, byte[] value, long index) {
    if (!replace(key, value, index)) {
      append(oldestSlot(key), key, value, index);
    }
  }

  /** Changes the key's entry, and returns false if it has none. */
  boolean replace(RowKey key, byte[] value, long index) {
    int slot = find(key);
    if (slot < 0) {
      return false;
    }
    int entry = offset(slots[slot] & POSITION_MASK);
    if (value.length <= valueLength(entry)) {
      writeValue(entry, key, value, index);
    } else {
      append(slot, key, value, index);
    }
    return true;
  }

  void empty() {
    Arrays.fill(slots, 0);
    lapStart = 2L * capacity;
    head = lapStart;
  }

  /** Loads a key's slots, and returns nothing of meaning. Needs no lock. */
  long touchSlots(RowKey key) {
    return slots[firstSlot(key)] + slots[firstSlot(key) + WAYS - 1];
  }

  /** Likewise for the start of its entry. */
  long touchEntry(RowKey key) {
    int first = firstSlot(key);
    long sum = 0;
    for (int slot = first; slot < first + WAYS; slot++) {
      long position = slots[slot] ^ tag(key);
      if (position >>> POSITION_BITS == 0) {
        int entry = Math.clamp(offset(position), 0, capacity - TOUCHED_BYTES);
        for (int at = 0; at < TOUCHED_BYTES; at += CACHE_LINE_BYTES) {
          sum += ring[entry + at];
        }
      }
    }
    return sum;
  }

  private int find(RowKey key) {
    if (head == 2L * capacity) {
      // Followers and listeners never fill it, and are spared a wait for memory.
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

  /** Writes an entry and points a slot at it. One that would crowd out too many is dropped. */
  private void append(int slot, RowKey key, byte[] value, long index) {
    int size = HEADER + key.bytes().length + value.length;
    if (size > capacity / 4) {
      slots[slot] = 0;
      return;
    }
    if (head + size > lapStart + capacity) {
      startLap();
    }
    int entry = offset(head);
    INT.set(ring, entry + KEY_LENGTH, key.bytes().length);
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
    INT.set(ring, entry + VALUE_LENGTH, value.length);
    System.arraycopy(value, 0, ring, entry + HEADER + key.bytes().length, value.length);
  }

  private boolean holds(int entry, RowKey key) {
    int start = entry + HEADER;
    int length = key.bytes().length;
    return (int) INT.get(ring, entry + KEY_LENGTH) == length
        && Arrays.equals(ring, start, start + length, key.bytes(), 0, length);
  }

  private int valueLength(int entry) {
    return (int) INT.get(ring, entry + VALUE_LENGTH);
  }

  private boolean isLive(long position) {
    return head - position <= capacity;
  }

  private int offset(long position) {
    return (int) (position >= lapStart ? position - lapStart : position - lapStart + capacity);
  }

  private int firstSlot(RowKey key) {
    return scaled(key, sets) * WAYS;
  }

  private static int scaled(RowKey key, int bound) {
    long fraction = (key.hash() >>> 16) & 0xFFFF_FFFFL;
    return (int) ((fraction * bound) >>> 32);
  }

  private static long tag(RowKey key) {
    return key.hash() & ~POSITION_MASK;
  }
}
