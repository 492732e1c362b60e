package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Comparator;
import java.util.List;

/**
 * Gives back the connections that a client opened because nodes fell silent. An overload looks the
 * same at first, and a crowd that kept them all would leave the nodes no places.
 */
final class SpareConnections {
  private static final long LOOK_GAP_NANOS = MILLISECONDS.toNanos(100);
  private static final long UNUSED_NANOS = SECONDS.toNanos(2);

  private long lookedAt;
  private long troubledUntil;

  SpareConnections(long now) {
    lookedAt = now;
    troubledUntil = now;
  }

  /** Keeps the nodes that were used last, and any that has taken a write. */
  void closeBeyond(int kept, List<Remote> nodes, long now) {
    if (now - lookedAt < LOOK_GAP_NANOS) {
      return;
    }
    lookedAt = now;
    if (nodes.stream().anyMatch(Remote::isSilent)) {
      troubledUntil = now + Remotes.IDLE_NANOS;
    }
    if (now - troubledUntil < 0) {
      nodes.stream()
          .filter(node -> node.firstLink() != null && node.servedWrites() == 0)
          .sorted(Comparator.comparingLong(node -> node.idleNanos(now)))
          .skip(kept)
          .filter(node -> node.idleNanos(now) > UNUSED_NANOS)
          .forEach(Remote::closeIdle);
    }
  }
}
