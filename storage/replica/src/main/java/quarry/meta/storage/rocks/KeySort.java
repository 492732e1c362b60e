package quarry.meta.storage.rocks;

import java.util.Arrays;
import quarry.meta.namespace.store.buffer.RowArena;

/**
 * Orders the distinct keys of a {@link RowArena}. Keys share long prefixes and lie far apart in
 * memory, so comparing them in pairs is slow. This skips what a group has in common, sorts numbers
 * made of the next few bytes, and goes on within each run of equal numbers.
 */
final class KeySort {
  /** A digit is this many bytes, then how many of them the key has. */
  private static final int DIGIT_BYTES = 3;

  /** A group of at most this many is sorted by insertion. */
  private static final int FEW = 6;

  private final RowArena arena;

  /** A digit above an address. */
  private final long[] items;

  private KeySort(RowArena arena, int[] keys) {
    this.arena = arena;
    this.items = Arrays.stream(keys).asLongStream().toArray();
  }

  /** Sorts addresses in place, and returns them. */
  static int[] sort(RowArena arena, int[] keys) {
    KeySort sort = new KeySort(arena, keys);
    sort.sort(0, keys.length, 0);
    Arrays.setAll(keys, sort::key);
    return keys;
  }

  /** Merges two sorted sets. It compares little if the second is much the smaller. */
  static int[] merge(RowArena arena, int[] many, int[] few) {
    int[] merged = new int[many.length + few.length];
    int taken = 0;
    for (int i = 0; i < few.length; i++) {
      int low = taken;
      for (int high = many.length; low < high; ) {
        int middle = (low + high) >>> 1;
        if (arena.compare(many[middle], few[i]) < 0) {
          low = middle + 1;
        } else {
          high = middle;
        }
      }
      System.arraycopy(many, taken, merged, taken + i, low - taken);
      merged[low + i] = few[i];
      taken = low;
    }
    System.arraycopy(many, taken, merged, taken + few.length, many.length - taken);
    return merged;
  }

  /** Sorts a group whose keys agree in their first {@code known} bytes. */
  private void sort(int from, int to, int known) {
    if (to - from <= FEW) {
      insertEach(from, to);
      return;
    }
    int depth = commonLength(from, to, known);
    for (int i = from; i < to; i++) {
      items[i] = digit(key(i), depth) << (Integer.SIZE - 1) | key(i);
    }
    Arrays.sort(items, from, to);
    for (int start = from, end = from; start < to; start = end) {
      while (end < to && (items[end] ^ items[start]) >>> (Integer.SIZE - 1) == 0) {
        end++;
      }
      sort(start, end, depth + DIGIT_BYTES);
    }
  }

  private int commonLength(int from, int to, int known) {
    byte[] model = arena.chunk(key(from));
    int modelStart = arena.start(key(from));
    int common = arena.length(key(from));
    for (int i = from + 1; i < to && common > known; i++) {
      int start = arena.start(key(i));
      int length = Math.min(common, arena.length(key(i)));
      int same =
          Arrays.mismatch(
              model,
              modelStart + known,
              modelStart + length,
              arena.chunk(key(i)),
              start + known,
              start + length);
      common = same < 0 ? length : known + same;
    }
    return common;
  }

  private long digit(int key, int depth) {
    byte[] chunk = arena.chunk(key);
    int start = arena.start(key) + depth;
    int present = Math.min(DIGIT_BYTES, arena.length(key) - depth);
    long digit = 0;
    for (int i = 0; i < DIGIT_BYTES; i++) {
      digit = digit << Byte.SIZE | (i < present ? chunk[start + i] & 0xFF : 0);
    }
    return digit << Byte.SIZE | present;
  }

  private void insertEach(int from, int to) {
    for (int i = from + 1; i < to; i++) {
      int key = key(i);
      int at = i;
      for (; at > from && arena.compare(key(at - 1), key) > 0; at--) {
        items[at] = items[at - 1];
      }
      items[at] = key;
    }
  }

  private int key(int position) {
    return (int) items[position] & Integer.MAX_VALUE;
  }
}
