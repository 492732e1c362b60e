package quarry.meta.consensus.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import quarry.meta.consensus.LocalProgress;

/**
 * How many children a node feeds. A small listener with no time both to feed all of its own and to
 * apply the log would not serve, and would in the end hold up every node below it. So it feeds
 * fewer, until its machine has time to spare.
 */
final class Width {
  /** Keeps the tree's depth logarithmic, even if every listener narrows. */
  private static final int NARROW = 2;

  private static final long PERIOD_NANOS = MILLISECONDS.toNanos(500);

  /** More than a pause of the process leaves behind. */
  private static final int LOSING_PERIODS = 4;

  /** Applying this much faster than the writes come, it replays a second of them in four. */
  private static final double LEAST_GAIN = 1.25;

  private final int most;
  private final LocalProgress progress;
  private long nextLookNanos;
  private long commitIndex;
  private long appliedIndex;
  private int losingPeriods;
  private boolean isNarrow;

  Width(int most, LocalProgress progress, long now) {
    this.most = most;
    this.progress = progress;
    this.nextLookNanos = now;
  }

  int get() {
    return isNarrow ? Math.min(NARROW, most) : most;
  }

  /** Returns whether it has just narrowed. */
  boolean look(boolean isSmallAndBusy, long now) {
    if (now < nextLookNanos) {
      return false;
    }
    nextLookNanos = now + PERIOD_NANOS;
    losingPeriods = isLosing() ? losingPeriods + 1 : 0;
    commitIndex = progress.commitIndex();
    appliedIndex = progress.appliedIndex();
    boolean wasNarrow = isNarrow;
    isNarrow = isSmallAndBusy && (wasNarrow || losingPeriods >= LOSING_PERIODS);
    return isNarrow && !wasNarrow;
  }

  /** Whether applying is over a period behind the log, and has gained little or nothing on it. */
  private boolean isLosing() {
    long applied = progress.appliedIndex() - appliedIndex;
    return !progress.needsCheckpoint()
        && progress.appliedIndex() < commitIndex
        && applied < LEAST_GAIN * (progress.commitIndex() - commitIndex);
  }
}
