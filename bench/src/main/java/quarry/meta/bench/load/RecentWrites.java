package quarry.meta.bench.load;

import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import quarry.meta.bench.check.TrackedKey;

/** The keys whose writes were acknowledged in about the last second. Thread-safe. */
final class RecentWrites {
  private final AtomicReferenceArray<@Nullable TrackedKey> ring;
  private final AtomicLong added = new AtomicLong();

  RecentWrites(int writesPerSecond) {
    ring = new AtomicReferenceArray<>(Math.max(1, writesPerSecond));
  }

  void add(TrackedKey key) {
    ring.set((int) (added.getAndIncrement() % ring.length()), key);
  }

  /** Favours the newest, which a lagging replica is the most likely to get wrong. */
  @Nullable TrackedKey pick(SplittableRandom random) {
    double share = random.nextDouble();
    long age = (long) (share * share * share * ring.length());
    return ring.get(Math.floorMod(added.get() - 1 - age, ring.length()));
  }
}
