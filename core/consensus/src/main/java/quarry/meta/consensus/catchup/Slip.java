package quarry.meta.consensus.catchup;

import java.util.List;

/**
 * Says whether a listener is falling behind, or has only just stopped serving. It then sends
 * nothing for a copy's sake. One that stays behind all the same has another cause, such as its
 * distance, so the pause ends. Used on the core thread.
 */
public final class Slip {
  /** In quarters of the lag limit. It lasts until a stalled listener is three limits behind. */
  private static final int PAUSE_QUARTERS = 11;

  /** The second is for a listener that is always past the first, and then slips further. */
  private final List<Mark> marks = List.of(new Mark(1), new Mark(3));

  public boolean isSlipping(long stalenessNanos, long maxLagNanos, long now) {
    boolean slips = false;
    for (Mark mark : marks) {
      slips |= mark.isNewlyPassed(stalenessNanos, maxLagNanos / 4, now);
    }
    return slips && stalenessNanos / 3 <= maxLagNanos;
  }

  private static final class Mark {
    private final int quarters;
    private boolean isPassed;
    private long passedNanos;

    Mark(int quarters) {
      this.quarters = quarters;
    }

    boolean isNewlyPassed(long stalenessNanos, long quarterNanos, long now) {
      passedNanos = isPassed ? passedNanos : now;
      isPassed = stalenessNanos > quarters * quarterNanos;
      return isPassed && (now - passedNanos) / PAUSE_QUARTERS < quarterNanos;
    }
  }
}
