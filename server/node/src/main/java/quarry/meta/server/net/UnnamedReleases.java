package quarry.meta.server.net;

import io.netty.channel.Channel;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import quarry.meta.consensus.Peer;
import quarry.meta.protocol.Release;
import quarry.meta.protocol.wire.Welcome;

/**
 * Tells callers of release 0.3.0 from those of 0.2.0. Their Hellos are the same, and only their
 * Welcomes differ, so each such process is called back. Thread-safe.
 *
 * <p>A caller is admitted until that answer comes, so that one-way trouble in the network never
 * shuts out 0.3.0. Meanwhile 0.2.0 is no worse a peer than it was to 0.3.0.
 */
final class UnnamedReleases {
  private record Verdict(long processId, boolean supported) {}

  /** As {@link NodeProbe#greet}. */
  interface Probe {
    CompletableFuture<Optional<Welcome>> greet(String address, Predicate<Welcome> wanted);
  }

  /** A listener chooses its own id. To forget a verdict costs one more call. */
  static final int MAX_VERDICTS = 1024;

  private final Probe probe;
  private final Map<String, Verdict> byNode = new ConcurrentHashMap<>();

  UnnamedReleases(Probe probe) {
    this.probe = probe;
  }

  /** Whether the caller is known to be too old. If it turns out so later, its channel is closed. */
  boolean isTooOld(Peer caller, long processId, Channel channel) {
    Verdict known = byNode.get(caller.id());
    if (known != null && known.processId() == processId) {
      return !known.supported();
    }
    var _ =
        probe
            .greet(caller.address(), welcome -> welcome.getProcessId() == processId)
            .thenAccept(
                answer ->
                    answer
                        .map(Release::isSupported)
                        .ifPresent(
                            supported -> {
                              remember(caller.id(), new Verdict(processId, supported));
                              if (!supported) {
                                channel.close();
                              }
                            }));
    return false;
  }

  private void remember(String nodeId, Verdict verdict) {
    if (byNode.size() >= MAX_VERDICTS) {
      byNode.clear();
    }
    byNode.put(nodeId, verdict);
  }
}
