package quarry.meta.storage.rocks;

import static java.util.Objects.requireNonNull;

import java.util.AbstractList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.buffer.RowArena;

/** A {@link RowBuffer}'s rows at one moment, deletes included, by their position in key order. */
final class SortedRows {
  private final RowArena arena;
  private final int[] keys;
  private final int end;

  SortedRows(RowArena arena, int[] keys, int end) {
    this.arena = arena;
    this.keys = keys;
    this.end = end;
  }

  int size() {
    return keys.length;
  }

  /** Returns the first position whose key is at or after {@code target}. */
  int ceiling(byte[] target) {
    int low = 0;
    for (int high = keys.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (isBelow(middle, target)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  boolean isBelow(int position, byte[] key) {
    return arena.compare(keys[position], key) < 0;
  }

  /** Returns a copy of a row, or null if its key was first written after that moment. */
  @Nullable Row get(int position) {
    int version = arena.versionBelow(keys[position], end);
    return version == RowArena.NONE
        ? null
        : new Row(requireNonNull(arena.copy(keys[position])), arena.copy(version));
  }

  /** For a buffer that is complete. Each row is copied whenever it is asked for. */
  List<Row> asList() {
    return new AbstractList<>() {
      @Override
      public Row get(int position) {
        if (position % RowArena.FETCHED_TOGETHER == 0) {
          prefetch(position, Math.min(keys.length, position + RowArena.FETCHED_TOGETHER));
        }
        return requireNonNull(SortedRows.this.get(position));
      }

      @Override
      public int size() {
        return keys.length;
      }
    };
  }

  /** Neighbours in key order lie far apart in memory. */
  private void prefetch(int from, int to) {
    for (int i = from; i < to; i++) {
      arena.prefetch(keys[i]);
    }
    for (int i = from; i < to; i++) {
      arena.prefetch(arena.versionBelow(keys[i], end));
    }
  }
}
