package quarry.meta.server;

import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.consensus.Peer;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Release;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.Welcome;
import quarry.meta.server.access.Access;
import quarry.meta.server.net.NodeProbe;
import quarry.meta.server.net.Sockets;
import quarry.meta.storage.ReplicaStorage;
import quarry.meta.storage.UnusableFolderException;

/**
 * Stops a rolling upgrade that cannot work before the data folder is opened, so that the node can
 * go back to its old release. If no voter answers now, the links refuse such peers later.
 */
final class UpgradePath {
  private final NodeConfig config;
  private final Access access;
  private final int folderLevel;

  private UpgradePath(NodeConfig config, Access access, int folderLevel) {
    this.config = config;
    this.access = access;
    this.folderLevel = folderLevel;
  }

  /** Throws if a voter is too old to run beside, and none is at a level that is served. Blocks. */
  static void check(NodeConfig config, Access access) throws IOException {
    int level = ReplicaStorage.levelOf(Path.of(config.dataDir())).orElse(FormatLevel.NEWEST);
    if (level < FormatLevel.NEWEST) {
      new UpgradePath(config, access, level).check();
    }
  }

  private void check() throws UnusableFolderException {
    String refusal = "";
    for (Map.Entry<String, Welcome> voter : greetVoters().entrySet()) {
      Welcome welcome = voter.getValue();
      if (!Release.isSupported(welcome)) {
        refusal =
            "%s runs a release older than %s. Either upgrade the cluster to %2$s first"
                .formatted(welcome.getNodeId(), Release.OLDEST_SUPPORTED);
        continue;
      }
      int level = isSurelyCompatible(welcome) ? folderLevel : appliedLevel(voter.getKey());
      if (level >= FormatLevel.OLDEST_SERVED) {
        return;
      } else if (level != FormatLevel.UNKNOWN && welcome.getNewestLevel() < FormatLevel.NEWEST) {
        refusal =
            "%s runs at format level %d. Either run 'quarry-meta upgrade' of %s first"
                .formatted(welcome.getNodeId(), level, Release.OLDEST_SUPPORTED);
      }
    }
    if (!refusal.isEmpty()) {
      throw new UnusableFolderException(
          "%s, or stop every node before you start any on %s. The data folder was not changed"
              .formatted(refusal, Release.CURRENT));
    }
  }

  /** Returns the answers by address. A paused voter holds this up only until another will do. */
  private Map<String, Welcome> greetVoters() {
    Map<String, Welcome> answers = new ConcurrentSkipListMap<>();
    CompletableFuture<Boolean> settled = new CompletableFuture<>();
    EventLoopGroup loop = Sockets.loops("upgrade-path", 1);
    try {
      NodeProbe probe = new NodeProbe(config.clusterId(), access, loop.next());
      CompletableFuture<?>[] greetings =
          config.voters().stream()
              .map(Peer::address)
              .map(
                  address ->
                      probe
                          .greet(address, _ -> true)
                          .thenAccept(
                              answer ->
                                  answer.ifPresent(
                                      welcome -> {
                                        answers.put(address, welcome);
                                        if (isSurelyCompatible(welcome)) {
                                          settled.complete(true);
                                        }
                                      })))
              .toArray(CompletableFuture<?>[]::new);
      CompletableFuture.anyOf(settled, CompletableFuture.allOf(greetings)).join();
      return answers;
    } finally {
      OpenParts.stop(loop);
    }
  }

  private boolean isSurelyCompatible(Welcome welcome) {
    return Release.isSupported(welcome) && folderLevel >= FormatLevel.OLDEST_SERVED;
  }

  /** This node's folder cannot tell, since it may have been emptied, or have missed the raise. */
  private int appliedLevel(String address) {
    try (QuarryClient client =
        access.identify(QuarryClient.builder(List.of(address))).ioThreads(1).build()) {
      NodeStatus status = client.admin().status(address);
      return status.getAppliedIndex() == 0 ? FormatLevel.UNKNOWN : status.getFormatLevel();
    } catch (QuarryException silent) {
      return FormatLevel.UNKNOWN;
    }
  }
}
