package quarry.meta.server.access;

import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.state.Settings;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.RequestRate;
import quarry.meta.security.Grant;
import quarry.meta.security.NodeSecurity;
import quarry.meta.server.status.BusiestNames;

/**
 * Judges each request of an authenticated caller, on every port, by the credential's grant and by
 * what the cluster has revoked or retired. Thread-safe. Allowing a read takes no lock and allocates
 * nothing, and reads the clock only for a key whose secret is in its overlap.
 */
final class Gatekeeper {
  private static final Reply FORBIDDEN = denied("this credential does not allow that");
  private static final Reply WITHDRAWN = denied("this credential has been revoked or replaced");
  private static final Reply NOT_CURRENT =
      Replies.unavailable(
          "this node has yet to catch up, and to learn which credentials are valid");
  private static final Reply LIMIT_NEEDS_UPGRADE =
      Replies.error(
          ErrorCode.UPGRADE_REQUIRED,
          "a credential that is limited to buckets needs format level 2; run 'quarry-meta"
              + " upgrade'");

  /** The logged credentials of one {@link Settings}, ready to be looked up. */
  private record Logged(Settings source, Set<String> revoked, Map<String, Long> secretEnds) {
    static Logged of(Settings source) {
      LoggedCredentials log = new LoggedCredentials(source);
      return new Logged(source, log.revokedKeyIds(), log.secretEnds());
    }
  }

  private final NodeSecurity security;
  private final ClusterState cluster;
  private final InstantSource clock;
  private final BusiestNames callers = new BusiestNames(System::nanoTime);
  private volatile Logged logged;

  Gatekeeper(NodeSecurity security, ClusterState cluster, InstantSource clock) {
    this.security = security;
    this.cluster = cluster;
    this.clock = clock;
    this.logged = Logged.of(cluster.settings());
  }

  /**
   * Returns the refusal of a request, or null.
   *
   * @param forwards whether this node passes a write on under its own credential
   */
  @Nullable Reply objectionTo(Request request, Grant grant, boolean forwards) {
    if (!grant.permits(request)) {
      return FORBIDDEN;
    }
    count(request, grant, forwards);
    // Looked at before the revocations, which are then at least as new as what it vouches for.
    boolean caughtUp = cluster.hasCaughtUp();
    if (!isValid(grant) || (request.hasWrite() && !isValidCaller(request))) {
      return WITHDRAWN;
    }
    return switch (request.getOperationCase()) {
      case GET_STATUS, DISCOVER, ADMIN -> null;
      // Only the leader takes a write that is not forwarded, and it is current.
      case WRITE -> forwards && !caughtUp ? NOT_CURRENT : objectionToLimit(grant, caughtUp);
      default -> caughtUp ? objectionToLimit(grant, true) : NOT_CURRENT;
    };
  }

  /** A forwarded write counts once: at the leader, under its first caller's name. */
  private void count(Request request, Grant grant, boolean forwards) {
    if (grant.role().isNode()) {
      callers.count(request, Request::getCaller);
    } else if (!forwards || !request.hasWrite()) {
      callers.count(grant, Grant::name);
    }
  }

  List<RequestRate> busiestCredentials() {
    return callers.top();
  }

  private @Nullable Reply objectionToLimit(Grant grant, boolean caughtUp) {
    if (!grant.isLimited() || cluster.formatLevel() >= FormatLevel.SECOND) {
      return null;
    }
    return caughtUp ? LIMIT_NEEDS_UPGRADE : NOT_CURRENT;
  }

  /** The node that forwarded a write may not have heard what this one has. */
  private boolean isValidCaller(Request write) {
    return !isRevoked(write.getCallerKeyId()) && !isRetired(write.getCallerSecret());
  }

  boolean isValid(Grant grant) {
    return !isRevoked(grant.keyId()) && !isRetired(grant.secret());
  }

  boolean isRevoked(String keyId) {
    return security.isRevoked(keyId) || logged().revoked().contains(keyId);
  }

  int unloggedRevocations() {
    Set<String> inLog = logged().revoked();
    return (int) security.revocations().keyIds().stream().filter(id -> !inLog.contains(id)).count();
  }

  /**
   * Once the log names any secret, one that it does not name may have been replaced before that,
   * and so counts as retired too.
   */
  boolean isRetired(String fingerprint) {
    return !fingerprint.isEmpty() && !logged().secretEnds().isEmpty() && !isInForce(fingerprint);
  }

  /** Whether the log names the secret, and its end has not come. */
  boolean isInForce(String fingerprint) {
    Long end = logged().secretEnds().get(fingerprint);
    return end != null && (end == LoggedCredentials.NEVER || clock.millis() < end);
  }

  /** Whether the log says that even this node's newest secret has ended. */
  boolean holdsOnlyEndedSecrets() {
    String newest = security.accessKeys().fingerprints().getFirst();
    return logged().secretEnds().containsKey(newest) && !isInForce(newest);
  }

  private Logged logged() {
    Settings settings = cluster.settings();
    Logged known = logged;
    if (known.source() != settings) {
      known = Logged.of(settings);
      logged = known;
    }
    return known;
  }

  private static Reply denied(String message) {
    return Replies.error(ErrorCode.ACCESS_DENIED, message);
  }
}
