package quarry.meta.bench.check;

import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Numbered rows of longs, with volatile access. They are held in a few large arrays, because
 * millions of small objects would lengthen the collector's pauses, and those count as the cluster's
 * latency. One thread adds rows; any thread may use a row that it has been told of.
 */
final class Table {
  /** No row has this number. */
  static final int NONE = 0;

  private static final int CHUNK_SHIFT = 14;
  private static final int CHUNK_ROWS = 1 << CHUNK_SHIFT;

  private final AtomicLongArray[] chunks = new AtomicLongArray[1 << (31 - CHUNK_SHIFT)];
  private final int columns;
  private volatile int last = NONE;

  Table(int columns) {
    this.columns = columns;
    chunks[0] = new AtomicLongArray(CHUNK_ROWS * columns);
  }

  /** Adds a row of zeros. */
  int add() {
    int row = Math.incrementExact(last);
    if (row % CHUNK_ROWS == 0) {
      chunks[row >>> CHUNK_SHIFT] = new AtomicLongArray(CHUNK_ROWS * columns);
    }
    last = row;
    return row;
  }

  int last() {
    return last;
  }

  long get(int row, int column) {
    return chunks[row >>> CHUNK_SHIFT].get(row % CHUNK_ROWS * columns + column);
  }

  int getInt(int row, int column) {
    return (int) get(row, column);
  }

  void set(int row, int column, long value) {
    chunks[row >>> CHUNK_SHIFT].set(row % CHUNK_ROWS * columns + column, value);
  }
}
