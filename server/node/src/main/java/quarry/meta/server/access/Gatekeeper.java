package quarry.meta.server.access;

import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.state.Settings;
import quarry.meta.protocol.Operations;
import quarry.meta.protocol.PlainReads;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.Revocations;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.RequestRate;
import quarry.meta.security.AccessKeys;
import quarry.meta.security.Grant;
import quarry.meta.security.NodeSecurity;
import quarry.meta.server.metrics.BusiestNames;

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

  /** Anybody can make up fingerprints. To forget one costs its caller a retry. */
  private static final int MAX_UNKNOWN_SECRETS = 1024;

  /** The logged credentials of one {@link Settings}, ready to be looked up. */
  private record Logged(Settings source, Set<String> revoked, Map<String, Long> secretEnds) {
    static Logged of(Settings source) {
      LoggedCredentials log = new LoggedCredentials(source);
      return new Logged(source, log.revokedKeyIds(), log.secretEnds());
    }
  }

  /** The secrets that this node holds, and whether it has heard the log since it got them. */
  private record Held(AccessKeys keys, BooleanSupplier isLogAsNew) {}

  private final NodeSecurity security;
  private final ClusterState cluster;
  private final InstantSource clock;
  private final BusiestNames callers = new BusiestNames(System::nanoTime);

  /** By fingerprint: whether this node has heard the log since a caller first named the secret. */
  private final Map<String, BooleanSupplier> unknownSecrets = new ConcurrentHashMap<>();

  private volatile Logged logged;
  private volatile @Nullable Held held;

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
    Reply objection = objectionToCredential(grant);
    if (objection != null) {
      return objection;
    }
    if (request.hasWrite() && !isValidCaller(request)) {
      return WITHDRAWN;
    }
    return switch (Operations.of(request).kind()) {
      case STATUS, ADMIN, NODE_ADMIN -> null;
      // Only the leader takes a write that is not forwarded, and it is current.
      case WRITE -> forwards && !caughtUp ? NOT_CURRENT : null;
      case READ -> caughtUp ? null : NOT_CURRENT;
    };
  }

  /** Returns the refusal of a call on the native port, or null if all its requests may go on. */
  @Nullable Reply objectionTo(Call call, Grant grant) {
    PlainReads batch = call.batch();
    if (batch != null) {
      if (!batch.isWithin(grant.buckets())) {
        return FORBIDDEN;
      }
      // The first read is counted with the call's request.
      callers.countEach(batch.count() - 1, _ -> grant.role().isNode() ? "" : grant.name());
    }
    return objectionTo(call.request(), grant, false);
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

  /**
   * The node that forwarded a write may not have heard what this one has. A secret that the applied
   * log does not name is judged where the write is decided.
   */
  private boolean isValidCaller(Request write) {
    return !isRevoked(write.getCallerKeyId()) && !hasEnded(write.getCallerSecret());
  }

  /** Returns the refusal of a credential that has ended, or that this node cannot judge yet. */
  @Nullable Reply objectionToCredential(Grant grant) {
    if (isRevoked(grant.keyId())) {
      return WITHDRAWN;
    }
    if (grant.secret().startsWith(Revocations.ADOPTED)) {
      return isRevoked(grant.secret()) ? WITHDRAWN : null;
    }
    return grant.secret().isEmpty() ? null : objectionToHeld(grant.secret());
  }

  /**
   * Once the log names any secret, one that it does not name was replaced before that, or is newer
   * than what this node has applied. A secret is handed out only after it is logged, so a check
   * that began after the node got it tells which.
   */
  private @Nullable Reply objectionToHeld(String fingerprint) {
    // Looked at before the log, which is then at least as new as what it vouches for.
    boolean isLogAsNew = held().isLogAsNew().getAsBoolean();
    Map<String, Long> ends = logged().secretEnds();
    if (ends.isEmpty()) {
      // As after a restore. The file keeps the secret before the newest, though it may have ended.
      return fingerprint.equals(security.accessKeys().newestFingerprint()) ? null : NOT_CURRENT;
    }
    if (ends.containsKey(fingerprint)) {
      return hasEnded(fingerprint) ? WITHDRAWN : null;
    }
    return isLogAsNew ? WITHDRAWN : NOT_CURRENT;
  }

  boolean isRevoked(String keyId) {
    return security.isRevoked(keyId) || logged().revoked().contains(keyId);
  }

  int unloggedRevocations() {
    Set<String> inLog = logged().revoked();
    return (int) security.revocations().keyIds().stream().filter(id -> !inLog.contains(id)).count();
  }

  boolean isLogged(String fingerprint) {
    return logged().secretEnds().containsKey(fingerprint);
  }

  /** Whether a secret that this node holds is known to be accepted no more. */
  boolean isRetired(String fingerprint) {
    return Objects.equals(objectionToHeld(fingerprint), WITHDRAWN);
  }

  /**
   * Whether a secret that this node lacks is in force, or the node cannot say yet. If the log does
   * not name it, a check that began after the node first met it tells.
   */
  boolean mayBeInForce(String fingerprint) {
    if (!logged().secretEnds().containsKey(fingerprint)) {
      if (unknownSecrets.size() >= MAX_UNKNOWN_SECRETS) {
        unknownSecrets.clear();
      }
      if (!unknownSecrets
          .computeIfAbsent(fingerprint, _ -> cluster.awaitCommitted())
          .getAsBoolean()) {
        return true;
      }
    }
    // Looked at again, since the log is now at least as new as what the check vouches for.
    return logged().secretEnds().containsKey(fingerprint) && !hasEnded(fingerprint);
  }

  /**
   * The leader logs the end of an overlap within a second. Before that, both this node's clock and
   * the log's time must have passed it, since either may be wrong.
   */
  private boolean hasEnded(String fingerprint) {
    long end = logged().secretEnds().getOrDefault(fingerprint, LoggedCredentials.NEVER);
    return end == LoggedCredentials.RETIRED
        || (end != LoggedCredentials.NEVER && clock.millis() >= end && cluster.logMillis() >= end);
  }

  boolean holdsOnlyRetiredSecrets() {
    return security.accessKeys().fingerprints().stream().allMatch(this::isRetired);
  }

  private Held held() {
    AccessKeys keys = security.accessKeys();
    Held known = held;
    if (known == null || known.keys() != keys) {
      known = new Held(keys, cluster.awaitCommitted());
      held = known;
    }
    return known;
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
