package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Keeps a client that knows its cluster only by its seeds from using another that has taken one of
 * them. Its first calls wait for every seed's greeting, and are refused if two differ: nothing
 * shows which of them the caller meant. Asking for the directory is always allowed, so that a tool
 * can go on to name its cluster.
 */
final class SeedComparison {
  /** How long a silent seed is awaited after the first greeting. */
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(1000);

  /** The same once most seeds agree, so that one paused node holds up no new client. */
  private static final long SHORT_PATIENCE_NANOS = MILLISECONDS.toNanos(100);

  private final List<String> seeds;
  private final ClusterIdentity identity;
  private final Remotes remotes;
  private OptionalLong firstGreetingAt = OptionalLong.empty();
  private @Nullable String disagreement;

  SeedComparison(List<String> seeds, ClusterIdentity identity, Remotes remotes) {
    this.seeds = seeds;
    this.identity = identity;
    this.remotes = remotes;
  }

  /** Takes the greeting of a cluster that is not the first one met. */
  void onForeign(String address, String clusterId) {
    if (seeds.contains(address) && !identity.id().isEmpty()) {
      disagreement =
          "The seeds belong to two clusters: %s to %s, and another to %s. Correct the seeds, and connect again"
              .formatted(address, clusterId, identity.id());
    }
  }

  /** Returns false if the call must wait, or has been refused. */
  boolean admits(Call call, long now) {
    if (identity.isConfirmed()
        || seeds.size() == 1
        || call.node != null
        || call.request.hasDiscover()
        || !call.request.getClusterId().isEmpty()) {
      return true;
    } else if (disagreement != null) {
      call.finish(Replies.error(ErrorCode.INVALID_ARGUMENT, disagreement), "");
      return false;
    }
    int agreeing = 0;
    int silent = 0;
    for (String address : seeds) {
      Remote seed = remotes.get(address, now);
      seed.connectToAsk(now);
      agreeing += seed.hasBeenOpen() ? 1 : 0;
      silent += seed.hasBeenOpen() || seed.isDown() ? 0 : 1;
    }
    if (agreeing == 0) {
      return false;
    }
    firstGreetingAt = OptionalLong.of(firstGreetingAt.orElse(now));
    long patience = 2 * agreeing > seeds.size() ? SHORT_PATIENCE_NANOS : PATIENCE_NANOS;
    if (silent == 0
        || now - firstGreetingAt.getAsLong() >= Math.min(patience, call.timeoutNanos / 4)) {
      identity.confirm();
    }
    return identity.isConfirmed();
  }
}
