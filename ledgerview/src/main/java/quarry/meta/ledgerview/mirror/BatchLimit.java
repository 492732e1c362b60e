package quarry.meta.ledgerview.mirror;

/**
 * How many rows make a batch full. Each commit costs some round trips and a sync whatever its size,
 * so a database in which those are slow keeps up only with larger batches. For one thread.
 */
final class BatchLimit {
  /** A quicker commit is not what holds a view back. */
  private static final long SLOW_MS = 250;

  /** Up to here a batch may double, and beyond twice this it is halved. */
  private static final long LONG_MS = 2000;

  private final Pacing pacing;
  private int rows;

  BatchLimit(Pacing pacing) {
    this.pacing = pacing;
    this.rows = pacing.batchRows();
  }

  int rows() {
    return rows;
  }

  /** After a commit of so many rows, counted as for {@link #rows}. */
  void committed(int size, long tookMs) {
    if (size >= rows && tookMs >= SLOW_MS && tookMs <= LONG_MS) {
      rows = Math.min(pacing.maxBatchRows(), 2 * rows);
    } else if (tookMs < SLOW_MS || tookMs > 2 * LONG_MS) {
      rows = Math.max(pacing.batchRows(), rows / 2);
    }
  }
}
