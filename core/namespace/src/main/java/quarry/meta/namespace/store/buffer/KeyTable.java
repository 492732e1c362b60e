package quarry.meta.namespace.store.buffer;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Finds the keys of a {@link RowArena} by their hashes. One thread inserts, and any thread finds
 * what was published to it.
 */
public final class KeyTable {
  private static final long HASH_MASK = -1L << Integer.SIZE;

  private final RowArena arena;

  /** At most half full. A slot is 0, or half of a key's hash above its address plus 1. */
  private final AtomicLongArray slots;

  /** The capacity is in keys, and a power of two. */
  public KeyTable(RowArena arena, int capacity) {
    this.arena = arena;
    this.slots = new AtomicLongArray(2 * capacity);
  }

  public int capacity() {
    return slots.length() / 2;
  }

  /** Returns the address of a key that was added below {@code end}, or {@link RowArena#NONE}. */
  public int find(byte[] key, long hash, int end) {
    return find(key, 0, key.length, hash, end);
  }

  public int find(byte[] key, int at, int length, long hash, int end) {
    int mask = slots.length() - 1;
    long slot;
    for (int i = home(hash) & mask; (slot = slots.getOpaque(i)) != 0; i = (i + 1) & mask) {
      int address = (int) slot - 1;
      if (home(slot) == home(hash)
          && address < end
          && arena.compare(address, key, at, length) == 0) {
        return address;
      }
    }
    return RowArena.NONE;
  }

  public void insert(long hash, int address) {
    insert((hash & HASH_MASK) | (address + 1));
  }

  /**
   * Asks for a group's slots, and then its keys below {@code end}, before it waits for any. The
   * caller stores the result, or the compiler would drop the loads.
   */
  public int prefetch(long[] hashes, int count, int end) {
    int sum = touchSlots(hashes, count);
    for (int i = 0; i < count; i++) {
      int key = likelyAddress(hashes[i], end);
      sum += key == RowArena.NONE ? 0 : arena.touch(key);
    }
    return sum;
  }

  /**
   * As {@link #prefetch}, for a reader, which wants the values too.
   *
   * @param likely takes the positions of the hashes whose keys it may hold
   * @param scratch has room for a number for each hash and one more
   * @return how many those are
   */
  public int prefetchValues(long[] hashes, int count, int end, int[] likely, int[] scratch) {
    int sum = touchSlots(hashes, count);
    int found = 0;
    for (int i = 0; i < count; i++) {
      likely[found] = i;
      scratch[found] = likelyAddress(hashes[i], end);
      found += scratch[found] == RowArena.NONE ? 0 : 1;
    }
    scratch[found] = sum + arena.touchWithVersions(scratch, 0, found, end);
    return found;
  }

  private int touchSlots(long[] hashes, int count) {
    int mask = slots.length() - 1;
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += (int) slots.getOpaque(home(hashes[i]) & mask);
    }
    return sum;
  }

  /** Returns a copy with twice the capacity. */
  public KeyTable doubled() {
    KeyTable larger = new KeyTable(arena, 2 * capacity());
    for (int i = 0; i < slots.length(); i++) {
      if (slots.getPlain(i) != 0) {
        larger.insert(slots.getPlain(i));
      }
    }
    return larger;
  }

  /** As {@link #find}, but takes the hash's word for it. */
  private int likelyAddress(long hash, int end) {
    int mask = slots.length() - 1;
    long slot;
    for (int i = home(hash) & mask; (slot = slots.getOpaque(i)) != 0; i = (i + 1) & mask) {
      if (home(slot) == home(hash) && (int) slot - 1 < end) {
        return (int) slot - 1;
      }
    }
    return RowArena.NONE;
  }

  private void insert(long slot) {
    int mask = slots.length() - 1;
    int i = home(slot) & mask;
    while (slots.getPlain(i) != 0) {
      i = (i + 1) & mask;
    }
    slots.setOpaque(i, slot);
  }

  private static int home(long hashOrSlot) {
    return (int) (hashOrSlot >>> Integer.SIZE);
  }
}
