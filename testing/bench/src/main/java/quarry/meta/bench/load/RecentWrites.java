package quarry.meta.bench.load;

import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLong;

/** The ids of the keys whose writes were acknowledged in about the last second. Thread-safe. */
final class RecentWrites {
  private final AtomicIntegerArray ring;
  private final AtomicLong added = new AtomicLong();

  RecentWrites(int writesPerSecond) {
    ring = new AtomicIntegerArray(Math.max(1, writesPerSecond));
  }

  void add(int id) {
    ring.set((int) (added.getAndIncrement() % ring.length()), id);
  }

  /** Favours the newest, which a lagging replica is the most likely to get wrong. 0 is none. */
  int pick(SplittableRandom random) {
    double share = random.nextDouble();
    long age = (long) (share * share * share * ring.length());
    return ring.get(Math.floorMod(added.get() - 1 - age, ring.length()));
  }
}
