package quarry.meta.consensus.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides whether a parent that is still there is too slow to keep. Patience starts short, and
 * doubles with every move that it causes, so that a node which is itself the slow one, or a machine
 * that is overloaded, soon stops moving.
 */
final class ParentJudge {
  /** Well above a collector's pause, and well below a reader's deadline. */
  private static final long MIN_PATIENCE_NANOS = MILLISECONDS.toNanos(100);

  private static final long MAX_PATIENCE_NANOS = MILLISECONDS.toNanos(800);

  /** Patience halves after this long without a move. */
  private static final long CALM_NANOS = SECONDS.toNanos(10);

  private final long slackNanos;
  private long patienceNanos = MIN_PATIENCE_NANOS;
  private long calmSinceNanos;
  private long nextSampleNanos;

  /** Known at the last sample to be committed, and so expected here by the next. */
  private long expectedIndex;

  /** What was expected by the last sample. */
  private long overdueIndex;

  private long lastShortfall = Long.MAX_VALUE;
  private boolean starved;

  ParentJudge(long slackNanos) {
    this.slackNanos = slackNanos;
  }

  /** What any parent worth moving to has committed. */
  long overdueIndex() {
    return overdueIndex;
  }

  /** Whether the parent answers too late, or entries are overdue and the gap is not closing. */
  boolean isSlow(ParentLink parent, long now, long knownCommitIndex, long ownIndex) {
    if (now >= nextSampleNanos) {
      // The higher a node is, the sooner it moves, which usually cures all below it.
      nextSampleNanos =
          now + (patienceNanos + slackNanos) * Math.max(1, parent.ownPath().size() - 1);
      sample(knownCommitIndex, ownIndex);
    }
    if (now - calmSinceNanos > CALM_NANOS) {
      calmSinceNanos = now;
      patienceNanos = Math.max(MIN_PATIENCE_NANOS, patienceNanos / 2);
    }
    return (starved && ownIndex < overdueIndex)
        || parent.silenceNanos(now) > patienceNanos + slackNanos;
  }

  /** Nothing that has happened so far is held against the parent. */
  void startAfresh(long now) {
    nextSampleNanos = now;
    lastShortfall = Long.MAX_VALUE;
    starved = false;
  }

  void leftSlowParent(long now) {
    calmSinceNanos = now;
    patienceNanos = Math.min(MAX_PATIENCE_NANOS, patienceNanos * 2);
  }

  private void sample(long knownCommitIndex, long ownIndex) {
    overdueIndex = expectedIndex;
    expectedIndex = knownCommitIndex;
    long shortfall = Math.max(0, overdueIndex - ownIndex);
    starved = shortfall > 0 && shortfall >= lastShortfall;
    lastShortfall = shortfall;
  }
}
