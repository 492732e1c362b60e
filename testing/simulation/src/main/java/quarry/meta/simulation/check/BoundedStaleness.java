package quarry.meta.simulation.check;

import quarry.meta.simulation.world.MachineClock;
import quarry.meta.simulation.world.World;

/** P3: a bounded-stale read is within its bound, and no read is behind its session. */
final class BoundedStaleness {
  private static final String NAME = "P3 bounded staleness";

  private BoundedStaleness() {}

  static void check(ServedRead read, History history) {
    read.requireIndex(read.request().getMinIndex(), NAME);
    if (read.request().hasMaxStalenessMs()) {
      long bound = MachineClock.longestTrueTime(read.request().getMaxStalenessMs() * World.MILLIS);
      read.requireIndex(history.indexBefore(read.arrivedAt() - bound), NAME);
    }
  }
}
