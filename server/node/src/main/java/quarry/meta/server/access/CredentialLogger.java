package quarry.meta.server.access;

import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import quarry.meta.namespace.write.SettingsEdit;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.security.AccessKeys;
import quarry.meta.security.NodeSecurity;

/**
 * On the leader, brings the log up to date with what no request puts there: revocations from before
 * format level 2, a root secret that was replaced by hand, and the end of an overlap. One thread
 * polls it. A step that fails is simply due again.
 */
final class CredentialLogger {
  private final NodeSecurity security;
  private final ClusterState cluster;
  private CompletableFuture<?> step = CompletableFuture.completedFuture(true);

  CredentialLogger(NodeSecurity security, ClusterState cluster) {
    this.security = security;
    this.cluster = cluster;
  }

  void poll() {
    if (!step.isDone() || !cluster.isLeading()) {
      return;
    }
    LoggedCredentials log = new LoggedCredentials(cluster.settings());
    Set<String> revoked = security.revocations().keyIds();
    Map<String, Long> ends = log.secretEnds();
    AccessKeys keys = security.accessKeys();
    String held = keys.newestFingerprint();
    OptionalLong now = cluster.agreedMillis();
    if (!revoked.stream().allMatch(log::isRevoked)) {
      step = change(settings -> new LoggedCredentials(settings).revoke(revoked));
    } else if (now.isPresent()
        && ends.values().stream()
            .anyMatch(end -> end != LoggedCredentials.RETIRED && end <= now.getAsLong())) {
      step = change(settings -> new LoggedCredentials(settings).retireEnded(now.getAsLong()));
    } else if (ends.isEmpty() || (!ends.containsKey(held) && security.isOwn(keys))) {
      step = cluster.askVoters().thenCompose(voters -> logIfMostHold(held, voters));
    }
  }

  /** One voter's mistyped or forgotten file must not retire the secret that the others use. */
  private CompletableFuture<Reply> logIfMostHold(String fingerprint, List<NodeStatus> voters) {
    long holders =
        voters.stream().filter(v -> v.getSecretFingerprint().equals(fingerprint)).count();
    return 2 * holders > voters.size()
        ? change(
            settings ->
                new LoggedCredentials(settings).makeCurrent(fingerprint, LoggedCredentials.RETIRED))
        : CompletableFuture.completedFuture(Reply.getDefaultInstance());
  }

  private CompletableFuture<Reply> change(SettingsEdit edit) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    cluster.changeSettings("", edit, reply::complete);
    return reply;
  }
}
