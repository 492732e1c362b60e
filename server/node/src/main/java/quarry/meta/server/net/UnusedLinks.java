package quarry.meta.server.net;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps a listener's links to other listeners as few as the peers that it talks to. Each link costs
 * a {@link Keepalive} a second, and a listener that looks for a parent meets every other in time.
 *
 * <p>A peer's links go only together, since the replica takes the end of any one for the loss of
 * that peer. Used on the core thread.
 */
final class UnusedLinks {
  /** Several times the longest silence between a parent and its child, or during a copy. */
  static final long SWEEP_MS = 5000;

  /** Also those that lost a crossing, which no route names. */
  private final Set<PeerLink> open = new HashSet<>();

  void opened(PeerLink link) {
    open.add(link);
  }

  void closed(PeerLink link) {
    open.remove(link);
  }

  /** Closes the links of each listener with which no message has passed since the last sweep. */
  void sweep() {
    Set<String> used = new HashSet<>();
    for (PeerLink link : open) {
      if (link.takeUse()) {
        used.add(link.peer().id());
      }
    }
    for (PeerLink link : List.copyOf(open)) {
      if (link.isGreeted() && link.saysListener() && !used.contains(link.peer().id())) {
        link.close();
      }
    }
  }
}
