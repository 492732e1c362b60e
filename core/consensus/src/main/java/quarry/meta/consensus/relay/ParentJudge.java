package quarry.meta.consensus.relay;

import static java.util.concurrent.TimeUnit.SECONDS;
import static quarry.meta.consensus.relay.RelayLimits.MAX_PATIENCE_NANOS;
import static quarry.meta.consensus.relay.RelayLimits.MIN_PATIENCE_NANOS;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Decides whether a parent that is still there is too slow to keep. Patience starts short, and
 * doubles with every move that it causes, so that a node which is itself the slow one, or a machine
 * that is overloaded, soon stops moving.
 */
final class ParentJudge {
  /** Patience halves after this long without a move. */
  private static final long CALM_NANOS = SECONDS.toNanos(10);

  /** The log is compared with the commit index this many times in one patience. */
  private static final int SAMPLES_PER_PATIENCE = 4;

  /**
   * One comparison.
   *
   * @param knownIndex known by then to be committed
   * @param shortfall how far the log was behind what had been known one patience before
   */
  private record Sample(long knownIndex, long shortfall) {}

  private final long slackNanos;

  /** Those of the last patience, oldest first. */
  private final Deque<Sample> samples = new ArrayDeque<>();

  private long patienceNanos = MIN_PATIENCE_NANOS;
  private long calmSinceNanos;
  private long nextSampleNanos;

  /** Known one patience ago to be committed. */
  private long overdueIndex;

  private long expectedIndex;
  private boolean starved;

  ParentJudge(long slackNanos) {
    this.slackNanos = slackNanos;
  }

  /**
   * What any parent worth moving to has committed. It is recent, so a node that stopped at about
   * the same time as the parent does not have it.
   */
  long expectedIndex() {
    return expectedIndex;
  }

  /** Whether the parent answers too late, or entries are overdue and the gap is not closing. */
  boolean isSlow(ParentLink parent, long now, long knownCommitIndex, long ownIndex) {
    if (now >= nextSampleNanos) {
      // The higher a node is, the sooner it moves, which usually cures all below it.
      long depth = Math.max(1, parent.ownPath().size() - 1);
      nextSampleNanos = now + (patienceNanos + slackNanos) * depth / SAMPLES_PER_PATIENCE;
      sample(knownCommitIndex, ownIndex);
    }
    if (now - calmSinceNanos > CALM_NANOS) {
      calmSinceNanos = now;
      patienceNanos = Math.max(MIN_PATIENCE_NANOS, patienceNanos / 2);
    }
    long waited = isOutOfMoves() ? parent.stalledNanos(now) : parent.silenceNanos(now);
    return (starved && ownIndex < overdueIndex) || waited > patienceNanos + slackNanos;
  }

  /**
   * Part of a message has come. A move would have it sent again, so once moves have proved no cure,
   * this is progress.
   *
   * @param isLarge whether it is longer than a batch, and so may outlast any patience
   */
  void onArriving(long now, boolean isLarge) {
    if (isOutOfMoves()) {
      startAfresh(now);
    }
    if (isLarge) {
      calmSinceNanos = now;
    }
  }

  /** Nothing that has happened so far is held against the parent. */
  void startAfresh(long now) {
    nextSampleNanos = now;
    samples.clear();
    starved = false;
  }

  void leftSlowParent(long now) {
    calmSinceNanos = now;
    patienceNanos = Math.min(MAX_PATIENCE_NANOS, patienceNanos * 2);
  }

  private boolean isOutOfMoves() {
    return patienceNanos == MAX_PATIENCE_NANOS;
  }

  private void sample(long knownCommitIndex, long ownIndex) {
    if (!samples.isEmpty()) {
      expectedIndex = samples.getLast().knownIndex();
    }
    long shortfall = Long.MAX_VALUE;
    if (samples.size() == SAMPLES_PER_PATIENCE) {
      Sample oldest = samples.removeFirst();
      overdueIndex = oldest.knownIndex();
      shortfall = Math.max(0, overdueIndex - ownIndex);
      starved = shortfall > 0 && shortfall >= oldest.shortfall();
    }
    samples.addLast(new Sample(knownCommitIndex, shortfall));
  }
}
