package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.Seeds;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/**
 * Keeps a client that knows its cluster only by its seeds from using another cluster, or another
 * history, that runs among them. A client whose seeds name their history needs none of this.
 *
 * <p>The invariant: no call is routed until every seed has greeted, failed or stayed silent, and
 * none is routed if they disagree, since nothing shows which the caller meant. The one exception is
 * a minority of the seeds that is left over from a history without a leader, which counts as down.
 * Half of them count so once they have stopped.
 */
final class SeedComparison {
  /** How long a silent seed is awaited after the first greeting. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(1000);

  /** The same once most seeds agree, so that one paused node holds up no new client. */
  private static final long SHORT_PATIENCE_NANOS = MILLISECONDS.toNanos(100);

  private final List<String> seeds;

  /** For each seed, its {@link Seeds#compared} addresses. Names are resolved by the first dials. */
  private List<List<String>> bySeed;

  private List<String> addresses;
  private final ClusterIdentity identity;
  private final Remotes remotes;
  private final Discovery discovery;
  private final Set<Long> histories = new HashSet<>();
  private OptionalLong firstGreetingAt = OptionalLong.empty();
  private @Nullable String disagreement;

  /** The leaders last heard, by history. Two are kept for good: either may be down for a while. */
  private Map<Long, String> leaders = Map.of();

  SeedComparison(
      List<String> seeds, ClusterIdentity identity, Remotes remotes, Discovery discovery) {
    this.discovery = discovery;
    this.seeds = seeds;
    this.bySeed = seeds.stream().map(List::of).toList();
    this.addresses = seeds;
    this.identity = identity;
    this.remotes = remotes;
  }

  /** Takes the greeting of a cluster that is not the first one met. */
  void onForeign(String address, String clusterId) {
    if ((seeds.contains(address) || addresses.contains(address)) && !identity.id().isEmpty()) {
      disagreement =
          "The seeds belong to two clusters: %s to %s, and another to %s. Correct the seeds, or add history=ID to them, and connect again"
              .formatted(address, clusterId, identity.id());
    }
  }

  /** Takes the history that a node of this cluster has named, or 0. */
  void onGreeting(long historyId) {
    if (historyId != 0 && identity.isHistoryInDoubt()) {
      histories.add(historyId);
    }
    if (!identity.isConfirmed() || identity.isHistoryInDoubt()) {
      bySeed =
          seeds.stream()
              .map(seed -> Seeds.compared(seed, remotes.network.addressesBehind(seed)))
              .toList();
      addresses = bySeed.stream().flatMap(List::stream).toList();
      if (addresses.size() == 1) {
        identity.confirm();
        identity.onHistoriesCompared();
      } else if (histories.size() > 1) {
        discovery.alsoAsk(addresses);
      }
    }
  }

  /** Returns false if the call must wait, or has been refused. */
  boolean admits(Call call, long now) {
    boolean comparesClusters = !identity.isConfirmed() && call.request.getClusterId().isEmpty();
    boolean comparesHistories = call.request.getHistoryId() == 0 && identity.isHistoryInDoubt();
    if (addresses.size() == 1 || call.node != null) {
      return true;
    } else if (comparesClusters && disagreement != null) {
      return refuse(call, disagreement);
    } else if ((comparesClusters || comparesHistories) && !haveSeedsGreeted(call, now)) {
      return false;
    } else if (comparesHistories && !hasOneLiveHistory(call, now)) {
      return false;
    }
    if (comparesClusters) {
      identity.confirm();
    }
    if (call.request.getHistoryId() == 0) {
      discovery.topologies
          .seekBoundHistory(); // Any of the client's threads may just have chosen it.
    }
    return true;
  }

  private boolean hasOneLiveHistory(Call call, long now) {
    if (leaders.size() <= 1) {
      leaders = discovery.topologies.liveLeaders();
    }
    if (leaders.size() > 1) {
      return refuse(
          call,
          "The seeds belong to two histories of this cluster, led by %s. Stop the old voters, correct the seeds or add history=ID to them, and connect again"
              .formatted(String.join(" and ", leaders.values())));
    } else if (histories.size() <= 1) {
      identity.onHistoriesCompared();
      return true;
    } else if (!hasWaited(PATIENCE_NANOS, call, now)) {
      return false;
    } else if (leaders.isEmpty()) {
      call.lastProblem = "the seeds belong to two histories, and neither has a leader";
      // 'status' needs a directory to show which nodes hold which.
      return call.request.hasDiscover();
    }
    long led = leaders.keySet().iterator().next();
    List<List<String>> others =
        bySeed.stream().filter(seed -> !discovery.topologies.areMostIn(led, seed)).toList();
    if (2 * others.size() > seeds.size()
        || (2 * others.size() == seeds.size() && !areDown(others, now))) {
      return refuse(
          call,
          "The seeds belong to two histories of this cluster, and most are not of the one that %s leads. Correct the seeds, or add history=ID to them"
              .formatted(leaders.get(led)));
    }
    identity.learnHistory(led);
    return true;
  }

  private boolean areDown(List<List<String>> some, long now) {
    return some.stream().flatMap(List::stream).allMatch(seed -> remotes.get(seed, now).isDown());
  }

  private static boolean refuse(Call call, String why) {
    Reply refusal = Replies.error(ErrorCode.INVALID_ARGUMENT, why);
    call.finish(refusal.toBuilder().setCause(Cause.CONFLICTING_SEEDS).build(), "");
    return false;
  }

  private boolean haveSeedsGreeted(Call call, long now) {
    int agreeing = 0;
    int silent = 0;
    for (String address : addresses) {
      Remote seed = remotes.get(address, now);
      seed.dial(1, now);
      agreeing += seed.hasBeenOpen() ? 1 : 0;
      silent += seed.hasBeenOpen() || seed.isDown() ? 0 : 1;
    }
    // The seed that led to a directory may have gone since.
    if (agreeing == 0 && discovery.answers() == 0) {
      return false;
    }
    firstGreetingAt = OptionalLong.of(firstGreetingAt.orElse(now));
    long patience = 2 * agreeing > addresses.size() ? SHORT_PATIENCE_NANOS : PATIENCE_NANOS;
    return silent == 0 || hasWaited(patience, call, now);
  }

  private boolean hasWaited(long nanos, Call call, long now) {
    return now - firstGreetingAt.orElse(now) >= Math.min(nanos, call.timeoutNanos / 4);
  }
}
