package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The nodes in use, by address. */
final class Remotes {
  /** After this long unused, a node's connections are closed. */
  static final long IDLE_NANOS = SECONDS.toNanos(30);

  private final RandomGenerator random;
  private final Map<String, Remote> byAddress = new LinkedHashMap<>();
  private final RetryBudget budget;
  private final Network network;
  private final Link.Observer observer;

  Remotes(Network network, Link.Observer observer, RetryBudget budget, RandomGenerator random) {
    this.budget = budget;
    this.random = random;
    this.network = network;
    this.observer = observer;
  }

  Remote get(String address, long now) {
    Remote remote = byAddress.get(address);
    if (remote == null) {
      remote = new Remote(address, network, observer, budget, random, now);
      byAddress.put(address, remote);
    }
    return remote;
  }

  /** Returns null for a node that is not in use. */
  @Nullable Remote find(String address) {
    return byAddress.get(address);
  }

  boolean isAnyStarting(long now) {
    return byAddress.values().stream().anyMatch(remote -> remote.isStarting(now));
  }

  boolean isAnyAwaited() {
    return byAddress.values().stream().anyMatch(Remote::isAwaited);
  }

  /** Whether a machine has taken a connection to this address. */
  boolean isReached(String address) {
    Remote remote = find(address);
    return remote != null && remote.isReached();
  }

  void hint(String address, List<String> ips) {
    network.hint(address, ips);
  }

  List<String> addressesBehind(String seed) {
    return network.addressesBehind(seed);
  }

  /** Returns a copy, so that the caller may cause nodes to be added. */
  List<Remote> all() {
    return new ArrayList<>(byAddress.values());
  }

  /**
   * @param remember the nodes that are not forgotten when their connections close
   */
  void closeIdle(Predicate<Remote> remember, long now) {
    for (Remote remote : all()) {
      if (remote.idleNanos(now) > IDLE_NANOS) {
        remote.closeIdle();
        if (!remember.test(remote)) {
          byAddress.remove(remote.address);
        }
      }
    }
  }
}
