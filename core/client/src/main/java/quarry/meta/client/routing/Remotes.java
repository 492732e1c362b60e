package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The nodes in use, by address. */
final class Remotes {
  /** After this long unused, a node's connections are closed. */
  private static final long IDLE_NANOS = SECONDS.toNanos(30);

  /** Voters have few places, and a crowd that only asked them for directories would keep all. */
  private static final long VOTER_IDLE_NANOS = SECONDS.toNanos(5);

  final Network network;
  private final RandomGenerator random;
  private final Map<String, Remote> byAddress = new LinkedHashMap<>();
  private final Link.Observer observer;

  Remotes(Network network, Link.Observer observer, RandomGenerator random) {
    this.random = random;
    this.network = network;
    this.observer = observer;
  }

  Remote get(String address, long now) {
    Remote remote = byAddress.get(address);
    if (remote == null) {
      remote = new Remote(address, network, observer, random, now);
      byAddress.put(address, remote);
    }
    return remote;
  }

  /** Returns null for a node that is not in use. */
  @Nullable Remote find(String address) {
    return byAddress.get(address);
  }

  boolean isAnyStarting() {
    return byAddress.values().stream().anyMatch(Remote::isStarting);
  }

  boolean isAnyAwaited() {
    return byAddress.values().stream().anyMatch(Remote::isAwaited);
  }

  /** Whether a machine has taken a connection to this address. */
  boolean isReached(String address) {
    Remote remote = find(address);
    return remote != null && remote.isReached();
  }

  /** Returns a copy, so that the caller may cause nodes to be added. */
  List<Remote> all() {
    return new ArrayList<>(byAddress.values());
  }

  /** The balancer's listeners are not forgotten when their connections close. */
  void closeIdle(Balancer balancer, long now) {
    for (Remote remote : all()) {
      long idleNanos = remote.idleNanos(now);
      if (idleNanos > IDLE_NANOS || (idleNanos > VOTER_IDLE_NANOS && balancer.isStandIn(remote))) {
        remote.closeIdle();
        if (!balancer.uses(remote)) {
          byAddress.remove(remote.address);
        }
      }
    }
  }
}
