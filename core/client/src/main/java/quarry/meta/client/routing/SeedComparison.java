package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/**
 * Keeps a client that knows its cluster only by its seeds from using another that has taken one of
 * them. Its first calls wait for every seed's greeting, and are refused if two differ: nothing
 * shows which of them the caller meant. Asking for the directory is always allowed, so that a tool
 * can go on to name its cluster.
 *
 * <p>The same goes for two histories of one cluster that both have a leader, as when the old voters
 * run on after a restore. Neither TLS nor the cluster's id tells those apart. A client whose seeds
 * name their history needs none of this.
 */
final class SeedComparison {
  /** How long a silent seed is awaited after the first greeting. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(1000);

  /** The same once most seeds agree, so that one paused node holds up no new client. */
  private static final long SHORT_PATIENCE_NANOS = MILLISECONDS.toNanos(100);

  private final List<String> seeds;
  private final ClusterIdentity identity;
  private final Remotes remotes;
  private final Discovery discovery;
  private final Set<Long> histories = new HashSet<>();
  private OptionalLong firstGreetingAt = OptionalLong.empty();
  private @Nullable String disagreement;

  /** The leaders last heard. Two are kept for good, since either may go away only for a while. */
  private List<String> leaders = List.of();

  SeedComparison(
      List<String> seeds, ClusterIdentity identity, Remotes remotes, Discovery discovery) {
    this.discovery = discovery;
    this.seeds = seeds;
    this.identity = identity;
    this.remotes = remotes;
  }

  /** Takes the greeting of a cluster that is not the first one met. */
  void onForeign(String address, String clusterId) {
    if (seeds.contains(address) && !identity.id().isEmpty()) {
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
  }

  /** Returns false if the call must wait, or has been refused. */
  boolean admits(Call call, long now) {
    boolean comparesClusters = !identity.isConfirmed() && call.request.getClusterId().isEmpty();
    boolean comparesHistories =
        identity.isHistoryInDoubt()
            && call.request.getHistoryId() == 0
            // A new writer dials every seed anyway. A crowd of new readers must not.
            && (comparesClusters || !call.isRead() || histories.size() > 1 || leaders.size() > 1);
    if (!(comparesClusters || comparesHistories)
        || seeds.size() == 1
        || call.node != null
        || call.request.hasDiscover()) {
      return true;
    } else if (comparesClusters && disagreement != null) {
      return refuse(call, disagreement);
    } else if (!haveSeedsGreeted(call, now)) {
      return false;
    } else if (comparesHistories && !hasOneLiveHistory(call, now)) {
      return false;
    }
    if (comparesClusters) {
      identity.confirm();
    }
    return true;
  }

  /**
   * A node that is left over from an earlier history serves nothing, and is no reason to refuse.
   */
  private boolean hasOneLiveHistory(Call call, long now) {
    if (leaders.size() <= 1) {
      leaders = discovery.liveLeaders();
    }
    if (leaders.size() > 1) {
      return refuse(
          call,
          "The seeds belong to two histories of this cluster, led by %s. Stop the old voters, correct the seeds or add history=ID to them, and connect again"
              .formatted(String.join(" and ", leaders)));
    } else if (histories.size() > 1 && !hasWaited(PATIENCE_NANOS, call, now)) {
      return false;
    }
    identity.onHistoriesCompared();
    return true;
  }

  private static boolean refuse(Call call, String why) {
    Reply refusal = Replies.error(ErrorCode.INVALID_ARGUMENT, why);
    call.finish(refusal.toBuilder().setCause(Cause.CONFLICTING_SEEDS).build(), "");
    return false;
  }

  private boolean haveSeedsGreeted(Call call, long now) {
    int agreeing = 0;
    int silent = 0;
    for (String address : seeds) {
      Remote seed = remotes.get(address, now);
      seed.connectToAsk(now);
      agreeing += seed.hasBeenOpen() ? 1 : 0;
      silent += seed.hasBeenOpen() || seed.isDown() ? 0 : 1;
    }
    // The seed that led to a directory may have gone since.
    if (agreeing == 0 && discovery.answers() == 0) {
      return false;
    }
    firstGreetingAt = OptionalLong.of(firstGreetingAt.orElse(now));
    long patience = 2 * agreeing > seeds.size() ? SHORT_PATIENCE_NANOS : PATIENCE_NANOS;
    return silent == 0 || hasWaited(patience, call, now);
  }

  private boolean hasWaited(long nanos, Call call, long now) {
    return now - firstGreetingAt.orElse(now) >= Math.min(nanos, call.timeoutNanos / 4);
  }
}
