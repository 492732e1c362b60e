package quarry.meta.consensus.relay;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.NodeInfo;

/**
 * Keeps the tree shallow. Every few seconds a node looks in the directory for vacancies above its
 * parent, and tries for one with a chance that keeps the tries about as many as the vacancies.
 */
final class Rebalancer {
  /** The mean. It is longer than the directory takes to show a move. */
  private static final long INTERVAL_NANOS = SECONDS.toNanos(3);

  /** A slow parent soon has vacancies, which must not draw its old children back. */
  private static final long SHUN_NANOS = SECONDS.toNanos(60);

  private final RandomGenerator random;
  private final Supplier<List<NodeInfo>> directory;
  private final Map<String, Long> shunnedUntilNanos = new HashMap<>();
  private long nextLookNanos;

  Rebalancer(RandomGenerator random, Supplier<List<NodeInfo>> directory, long now) {
    this.random = random;
    this.directory = directory;
    this.nextLookNanos = now + INTERVAL_NANOS;
  }

  void shun(Peer slowParent, long now) {
    shunnedUntilNanos.put(slowParent.id(), now + SHUN_NANOS);
  }

  boolean isShunned(String id) {
    return shunnedUntilNanos.containsKey(id);
  }

  boolean shouldTry(int depth, long now) {
    if (now < nextLookNanos) {
      return false;
    }
    nextLookNanos = now + random.nextLong(INTERVAL_NANOS / 2, INTERVAL_NANOS * 3 / 2);
    shunnedUntilNanos.values().removeIf(until -> now >= until);
    if (depth < 2) {
      return false;
    }
    long vacancies = 0;
    long rivals = 1;
    for (NodeInfo info : directory.get()) {
      boolean better = info.getDepth() + 1 < depth && !isShunned(info.getId());
      vacancies += better ? info.getVacancies() : 0;
      rivals += info.getDepth() == depth ? 1 : 0;
    }
    return random.nextLong(rivals) < vacancies;
  }
}
