package quarry.meta.ledgerview.mirror;

import quarry.meta.ledgerview.view.Table;

/**
 * How much work goes into a transaction. Whole entries and whole pages always stay together, so a
 * transaction may pass these limits by one of either.
 *
 * @param fetchIntervalMs the time between two fetches while caught up. Each fetch ends in a commit,
 *     so this trades lag for fewer commits.
 * @param batchMs how long a backlog or a scan is folded in memory before it is committed
 * @param batchRows bounds the heap, and the time that other views wait for SQLite's one writer
 * @param maxBatchRows how far a slow database may raise {@code batchRows}; see {@link BatchLimit}
 */
public record Pacing(long fetchIntervalMs, long batchMs, int batchRows, int maxBatchRows) {

  public static final long FETCH_INTERVAL_MS = 20;

  /** For batches that do not grow. */
  public Pacing(long fetchIntervalMs, long batchMs, int batchRows) {
    this(fetchIntervalMs, batchMs, batchRows, batchRows);
  }

  /**
   * Totals gain from long batches, in which changes to one row merge. An inventory's do not.
   *
   * @param sharesWriter whether other views wait while this one writes
   */
  public static Pacing of(Table table, boolean sharesWriter) {
    if (table.kind() == Table.Kind.PER_OBJECT) {
      return new Pacing(FETCH_INTERVAL_MS, 1000, 10_000, 80_000);
    }
    // Longer ones would, with their commits, pass the silence that shows a view as stalled.
    return sharesWriter
        ? new Pacing(FETCH_INTERVAL_MS, 1000, 100_000)
        : new Pacing(FETCH_INTERVAL_MS, 1500, 250_000);
  }
}
