package quarry.meta.listenerstore.buffer;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.run.SortedKeys;
import quarry.meta.namespace.store.buffer.RowArena;

/**
 * Some neighbouring entries of a {@link KeyOrder}. Every key that belongs here shares a prefix, and
 * beside each entry lie the eight bytes after it, so a search seldom has to visit a key.
 */
final class Leaf {
  static final int CAPACITY = 128;

  /** The lowest key that belongs here. */
  final byte[] start;

  /** For each entry, those eight bytes and then the entry. */
  private final long[] items = new long[2 * CAPACITY];

  private final RowArena arena;
  private int depth;
  private int size;

  Leaf(RowArena arena, byte[] start) {
    this.arena = arena;
    this.start = start;
  }

  int size() {
    return size;
  }

  int entry(int position) {
    return (int) items[2 * position + 1];
  }

  /** For a key that belongs here. */
  int countBelow(byte[] key) {
    long word = SortedKeys.word(key, depth, key.length);
    int low = 0;
    for (int high = size; low < high; ) {
      int middle = (low + high) >>> 1;
      int order = Long.compareUnsigned(items[2 * middle], word);
      if (order < 0 || (order == 0 && arena.compare(KeyOrder.keyOf(entry(middle)), key) < 0)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  void insert(int position, byte[] key, int entry) {
    System.arraycopy(items, 2 * position, items, 2 * position + 2, 2 * (size++ - position));
    items[2 * position] = SortedKeys.word(key, depth, key.length);
    items[2 * position + 1] = entry;
  }

  /**
   * Moves the upper half to a new leaf.
   *
   * @param end the start of the next leaf, or null if this is the last
   */
  Leaf split(byte @Nullable [] end) {
    size = CAPACITY / 2;
    Leaf upper = new Leaf(arena, requireNonNull(arena.copy(KeyOrder.keyOf(entry(size)))));
    System.arraycopy(items, 2 * size, upper.items, 0, 2 * size);
    upper.size = size;
    upper.depth = depth;
    upper.deepen(end == null ? 0 : Arrays.mismatch(upper.start, end));
    deepen(Arrays.mismatch(start, upper.start));
    return upper;
  }

  private void deepen(int shared) {
    for (int i = 0; i < size && shared != depth; i++) {
      int key = KeyOrder.keyOf(entry(i));
      int at = arena.start(key);
      items[2 * i] = SortedKeys.word(arena.chunk(key), at + shared, at + arena.length(key));
    }
    depth = shared;
  }
}
