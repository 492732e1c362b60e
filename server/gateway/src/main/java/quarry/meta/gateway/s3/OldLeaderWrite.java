package quarry.meta.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import quarry.meta.gateway.http.Exchange;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.ReplyErrors;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.RecordTests;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.RecordTest;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/**
 * A write with a condition that the leader cannot test, during an upgrade from 0.3.0 or 0.4.0. A
 * stat judges the record, and the write then requires what was found. If that has changed, the new
 * record may pass too. All the rounds share the time of one write.
 */
final class OldLeaderWrite {
  /** Each that fails means that another write to the key succeeded. */
  private static final int MAX_ROUNDS = 5;

  private static final long IMPOSSIBLE_VERSION = Long.MAX_VALUE;

  private final S3Call call;
  private final Request asked;
  private final Exchange.Continuation then;
  private int rounds;
  private long triedVersion;

  OldLeaderWrite(S3Call call, Request asked, Exchange.Continuation then) {
    this.call = call;
    this.asked = asked;
    this.then = then;
  }

  /** Whether the refusal may be for a condition that this class can stand in for. */
  static boolean canAnswer(Write write, Reply refusal) {
    return refusal.getError() == ErrorCode.UPGRADE_REQUIRED
        && (write.hasTest() || write.getPut().getIfExists() || write.getDelete().getIfExists());
  }

  void start() {
    if (asked.getIdempotency().getFormerKey().isEmpty()) {
      beginRound();
    } else {
      claimKey();
    }
  }

  /**
   * This leader takes one key for a write, and its own release looks for a copy under the former.
   * That key changes with the source, so the other is first used up by a write that cannot succeed.
   */
  private void claimKey() {
    Write.Builder claim = Write.newBuilder().setBucket(asked.getWrite().getBucket());
    claim.getAbortUploadBuilder().setKey(call.request().key()).setUploadId(IMPOSSIBLE_VERSION);
    call.ask(
        asked.toBuilder()
            .setWrite(claim)
            .setIdempotency(asked.getIdempotency().toBuilder().clearFormerKey()),
        _ -> {
          throw ReplyErrors.outcomeUnknown();
        },
        refusal -> {
          if (refusal.getError() != ErrorCode.NO_SUCH_UPLOAD
              && refusal.getError() != ErrorCode.UPGRADE_REQUIRED) {
            return false;
          }
          Request.Builder copy = asked.toBuilder();
          copy.getIdempotencyBuilder()
              .setKey(asked.getIdempotency().getFormerKey())
              .clearFormerKey();
          new OldLeaderWrite(call, copy.build(), then).start();
          return true;
        });
  }

  private void beginRound() {
    if (++rounds > MAX_ROUNDS) {
      throw new Refusal(
          409, "ConditionalRequestConflict", "other writes kept changing the object; try again");
    }
    Write write = asked.getWrite();
    Stat.Builder stat =
        write.hasCopy()
            ? Stat.newBuilder()
                .setBucket(write.getCopy().getFromBucket())
                .setKey(write.getCopy().getKey())
            : Stat.newBuilder().setBucket(write.getBucket()).setKey(call.request().key());
    call.ask(
        Request.newBuilder().setStat(stat),
        body -> judge(ObjectRecord.parseFrom(body)),
        this::refuseIfMissing);
  }

  private void judge(ObjectRecord found) {
    RecordTest test = asked.getWrite().getTest();
    // If a copy's source is as it was, the last round failed for its condition on the target.
    if (asked.getWrite().hasCopy() && found.getVersion() == triedVersion) {
      refuseForTarget();
    } else if (!RecordTests.meetsConditions(test, found)) {
      if (needsLeadersVerdict()) {
        call.write(requiringListedEtag(), asked.getIdempotency(), then);
      } else {
        refuse(Refusal.preconditionFailed());
      }
    } else if (RecordTests.lacksRequiredData(test, found)) {
      refuse(ReplyErrors.dataIsElsewhere());
    } else if (RecordTests.hasUnwantedAttributes(test, found)) {
      refuse(Refusal.invalidArgument(RecordTests.HAS_ATTRIBUTES));
    } else {
      writeIfStill(found);
    }
  }

  /** This leader does not tell a missing target from one with another etag. */
  private void refuseForTarget() {
    Write write = asked.getWrite();
    if (!write.getCopy().hasIfTargetMatch()) {
      refuse(Refusal.preconditionFailed());
      return;
    }
    call.ask(
        Request.newBuilder()
            .setStat(Stat.newBuilder().setBucket(write.getBucket()).setKey(call.request().key())),
        _ -> refuse(Refusal.preconditionFailed()),
        this::refuseIfMissing);
  }

  private boolean refuseIfMissing(Reply refusal) {
    if (!isDenialByData(refusal)) {
      return false;
    }
    if (needsLeadersVerdict()) {
      tryWrite(requiringListedEtag(), then);
    } else {
      refuse(ReplyErrors.toRefusal(refusal));
    }
    return true;
  }

  /**
   * Other attempts get the answer that the leader remembers, so this one must get it too, whatever
   * the stat has found. The leader can test one of the caller's etags.
   */
  private boolean needsLeadersVerdict() {
    return asked.hasIdempotency()
        && !asked.getWrite().hasCopy()
        && asked.getWrite().getTest().hasEtagIn();
  }

  private Write.Builder requiringListedEtag() {
    return asked.getWrite().getTest().getEtagIn().getEtagsList().stream()
        .filter(etag -> etag.getBytes(UTF_8).length <= Limits.ETAG_BYTES)
        .findFirst()
        .map(this::requiring)
        .orElseGet(this::impossibleWrite);
  }

  private Write.Builder impossibleWrite() {
    Write.Builder write = asked.getWrite().toBuilder().clearTest();
    switch (write.getKindCase()) {
      case PUT -> write.getPutBuilder().clearIfExists().setIfVersion(IMPOSSIBLE_VERSION);
      case DELETE -> write.getDeleteBuilder().clearIfExists().setIfVersion(IMPOSSIBLE_VERSION);
      default -> write.getCopyBuilder().setIfVersion(IMPOSSIBLE_VERSION);
    }
    return write;
  }

  /** For a put or a delete. */
  private Write.Builder requiring(String etag) {
    Write.Builder write = asked.getWrite().toBuilder().clearTest();
    if (write.hasPut()) {
      write.getPutBuilder().clearIfExists().setIfMatch(etag);
    } else {
      write.getDeleteBuilder().clearIfExists().setIfMatch(etag);
    }
    return write;
  }

  private void writeIfStill(ObjectRecord found) {
    if (!asked.getWrite().hasCopy()) {
      tryWrite(requiring(found.getEtag()), then);
      return;
    }
    triedVersion = found.getVersion();
    Write.Builder write = asked.getWrite().toBuilder().clearTest();
    write.getCopyBuilder().setIfVersion(found.getVersion());
    WriteResult etag = WriteResult.newBuilder().setEtag(found.getEtag()).build();
    tryWrite(write, body -> then.accept(body.concat(etag.toByteString())));
  }

  private void tryWrite(Write.Builder write, Exchange.Continuation onSuccess) {
    call.ask(
        asked.toBuilder().setWrite(write),
        onSuccess,
        refusal -> {
          if (refusal.getError() != ErrorCode.PRECONDITION_FAILED) {
            return false;
          }
          beginRound();
          return true;
        });
  }

  /**
   * An earlier attempt may be why the stat failed, and only the leader knows. So it is sent a write
   * that cannot succeed, and the outcome is unknown if it has an answer under that id.
   */
  private void refuse(Refusal verdict) {
    if (!asked.hasIdempotency()) {
      throw verdict;
    }
    call.confirm(
        asked.toBuilder().setWrite(impossibleWrite()),
        _ -> {
          throw ReplyErrors.outcomeUnknown();
        },
        refusal -> {
          if (isDenialByData(refusal)) {
            throw verdict;
          } else if (refusal.getError() == ErrorCode.NO_SUCH_UPLOAD) {
            // An earlier attempt has claimed the key, and may have gone on to copy.
            throw ReplyErrors.outcomeUnknown();
          }
          return false;
        });
  }

  private static boolean isDenialByData(Reply reply) {
    return switch (reply.getError()) {
      case PRECONDITION_FAILED, NO_SUCH_KEY, NO_SUCH_BUCKET -> true;
      default -> false;
    };
  }
}
