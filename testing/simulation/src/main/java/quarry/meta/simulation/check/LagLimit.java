package quarry.meta.simulation.check;

import quarry.meta.simulation.world.MachineClock;
import quarry.meta.simulation.world.Violation;

/** P5: a node that is cut off, or further behind than its limit, answers no read of any kind. */
final class LagLimit {
  private static final String NAME = "P5 lag limit";

  private LagLimit() {}

  static void check(ServedRead read, History history, long maxLagNanos) {
    long limit = MachineClock.longestTrueTime(maxLagNanos);
    read.requireIndex(history.indexBefore(read.arrivedAt() - limit), NAME);
    Violation.unless(
        read.silentNanos() <= limit,
        NAME,
        () -> read.node() + " answered after hearing nothing for " + read.silentNanos() + " ns");
  }
}
