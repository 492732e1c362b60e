package quarry.meta.server.access;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import quarry.meta.namespace.state.Settings;
import quarry.meta.namespace.write.SettingsEdit;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.Revocations;
import quarry.meta.protocol.Validation;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.RotateSecret;
import quarry.meta.security.NodeSecurity;

/**
 * Answers an admin's revocations and rotations, adds to the status what it says of credentials, and
 * passes every other request on. Thread-safe.
 */
final class CredentialRequests implements RequestHandler {
  private static final Duration MAX_OVERLAP = Duration.ofDays(365);

  private static final String ENDED_SECRET =
      "Its access-keys.secret has been replaced, so it refuses every token and S3 key. Copy it the"
          + " authority's.";

  private final NodeSecurity security;
  private final RevocationList list;
  private final Gatekeeper gatekeeper;
  private final ClusterState cluster;
  private final RequestHandler others;

  CredentialRequests(
      NodeSecurity security,
      RevocationList list,
      Gatekeeper gatekeeper,
      ClusterState cluster,
      RequestHandler others) {
    this.security = security;
    this.list = list;
    this.gatekeeper = gatekeeper;
    this.cluster = cluster;
    this.others = others;
  }

  @Override
  public void handle(Call call) {
    Request request = call.request();
    if (request.hasGetStatus()) {
      call.addFilter((_, reply) -> withCredentials(request, reply));
      others.handle(call);
    } else if (request.getAdmin().hasRevocations() || request.getAdmin().hasRotateSecret()) {
      administer(request, call::finish);
    } else {
      others.handle(call);
    }
  }

  private void administer(Request request, Consumer<Reply> done) {
    Reply invalid = Validation.check(request);
    if (invalid == null) {
      invalid = cluster.objectionTo(request);
    }
    if (invalid != null) {
      done.accept(invalid);
    } else if (request.getAdmin().hasRotateSecret()) {
      rotate(request.getCallerKeyId(), request.getAdmin().getRotateSecret(), done);
    } else {
      try {
        revoke(
            request.getCallerKeyId(), security.verify(request.getAdmin().getRevocations()), done);
      } catch (GeneralSecurityException e) {
        done.accept(invalid("bad revocations: " + e.getMessage()));
      }
    }
  }

  private void revoke(String caller, Revocations offered, Consumer<Reply> done)
      throws GeneralSecurityException {
    RevocationQuorum quorum = new RevocationQuorum(security, cluster);
    int count = offered.keyIds().size();
    cluster.changeSettings(
        caller,
        settings -> new LoggedCredentials(settings).revoke(offered.keyIds()),
        reply -> {
          if (reply.getError() == ErrorCode.OK) {
            list.offer(offered.text());
            quorum.confirm(count, reply, done);
          } else {
            done.accept(reply);
          }
        });
  }

  private void rotate(String caller, RotateSecret rotation, Consumer<Reply> done) {
    String next = rotation.getFingerprint();
    long overlapMs = rotation.getOverlapMs();
    OptionalLong now = cluster.agreedMillis();
    if (!next.matches("[0-9A-F]{16}")) {
      done.accept(invalid("a fingerprint is 16 upper-case hex digits"));
    } else if (overlapMs < 0 || overlapMs > MAX_OVERLAP.toMillis()) {
      done.accept(invalid("an overlap is limited to " + MAX_OVERLAP.toDays() + " days"));
    } else if (overlapMs > 0 && !cluster.isLeading()) {
      done.accept(cluster.notLeader());
    } else if (overlapMs > 0 && now.isEmpty()) {
      done.accept(
          Replies.unavailable(
              "no majority of the voters agrees on the time, so an overlap's end cannot be set"));
    } else {
      long overlapEnd = overlapMs == 0 ? LoggedCredentials.RETIRED : now.getAsLong() + overlapMs;
      cluster.changeSettings(
          caller, settings -> rotate(new LoggedCredentials(settings), next, overlapEnd), done);
    }
  }

  private Settings rotate(LoggedCredentials log, String next, long overlapEnd)
      throws SettingsEdit.Refusal {
    Map<String, Long> ends = log.secretEnds();
    if (ends.getOrDefault(next, LoggedCredentials.NEVER) != LoggedCredentials.NEVER) {
      throw new SettingsEdit.Refusal("that secret has been replaced, and cannot return");
    }
    if (ends.isEmpty()) {
      // The cluster is moments old, and the present secret must be logged to have its overlap.
      String present = security.accessKeys().newestFingerprint();
      log = new LoggedCredentials(log.makeCurrent(present, LoggedCredentials.RETIRED));
    }
    // The repeat of an interrupted rotation may ask for less than its first run logged.
    return new LoggedCredentials(log.makeCurrent(next, overlapEnd)).endOverlapBy(overlapEnd);
  }

  private Reply withCredentials(Request request, Reply reply) {
    if (reply.getError() != ErrorCode.OK) {
      return reply;
    }
    try {
      NodeStatus.Builder status = NodeStatus.newBuilder().mergeFrom(reply.getBody());
      status.setSecretFingerprint(security.accessKeys().newestFingerprint());
      status.setCertificateExpiresMs(security.expires().toEpochMilli());
      status.setKeyId(security.self().keyId());
      status.setLoggedSecret(new LoggedCredentials(cluster.settings()).currentSecret());
      status.setStoredRevocations(security.isSelfRevoked() ? 0 : list.storedCount());
      if (request.getCallerBucketsCount() == 0) {
        status.addAllBusiestCredentials(gatekeeper.busiestCredentials());
      }
      if (status.getRole().equals("leader")) {
        status.setUnloggedRevocations(gatekeeper.unloggedRevocations());
      }
      if (status.getReady() && gatekeeper.holdsOnlyRetiredSecrets()) {
        status.setReady(false).setProblem(ENDED_SECRET);
      }
      return reply.toBuilder().setBody(status.build().toByteString()).build();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Reply invalid(String message) {
    return Replies.error(ErrorCode.INVALID_ARGUMENT, message);
  }
}
