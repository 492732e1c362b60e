package quarry.meta.simulation.scale;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import quarry.meta.consensus.Transport.Lane;
import quarry.meta.simulation.world.World;

/**
 * Opens connections, on a network that must first find a path between two machines unless they have
 * spoken lately. A connection that is not open in time loses what was sent on it. The five voters'
 * paths to each other are always there.
 */
final class Dialling {
  static final long NEVER = Long.MAX_VALUE;

  private static final long PATH_LIFE_NANOS = 30 * World.SECONDS;
  private static final long CONNECT_TIMEOUT_NANOS = World.SECONDS;

  /** TCP's and TLS's handshakes. */
  private static final long OPENING_NANOS = 4 * World.MILLIS;

  /** The way between two machines, and the connections over it. */
  private static final class Path {
    final Map<Lane, Long> openAt = new HashMap<>();
    long foundAt;
    long usedAt;
  }

  private final World world;
  private final RandomGenerator random;
  private final long meanDelayNanos;
  private final Map<Set<ModelNode>, Path> paths = new HashMap<>();

  Dialling(World world, long meanDelayNanos) {
    this.world = world;
    this.random = world.dice().fork();
    this.meanDelayNanos = meanDelayNanos;
  }

  /** Returns when a message that is sent now can leave, or {@link #NEVER}. */
  long openAt(ModelNode from, ModelNode to, Lane lane) {
    if (meanDelayNanos == 0 || (from.isVoter() && to.isVoter())) {
      return 0;
    }
    long now = world.now();
    Path path = paths.computeIfAbsent(Set.of(from, to), _ -> new Path());
    if (path.foundAt == 0 || now - path.usedAt > PATH_LIFE_NANOS) {
      path.foundAt = now + (long) (random.nextExponential() * meanDelayNanos);
    }
    path.usedAt = now;
    return Math.max(
        path.foundAt, path.openAt.computeIfAbsent(lane, _ -> dial(from, to, lane, path)));
  }

  private long dial(ModelNode from, ModelNode to, Lane lane, Path path) {
    long waitNanos = Math.max(0, path.foundAt - world.now());
    if (waitNanos > CONNECT_TIMEOUT_NANOS) {
      world.after(
          CONNECT_TIMEOUT_NANOS,
          () -> {
            path.openAt.remove(lane);
            from.disconnected(to.peer());
          });
      return NEVER;
    }
    world.after(
        waitNanos,
        () -> {
          from.shakeHands();
          to.shakeHands();
        });
    return world.now() + waitNanos + OPENING_NANOS;
  }
}
