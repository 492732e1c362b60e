package quarry.meta.simulation.check;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;
import quarry.meta.simulation.world.Violation;

/**
 * P7: a write takes effect at most once, under its conditions, and its caller is told the truth.
 * Every put has an etag of its own, by which it is recognised in the log.
 */
public final class ExactlyOnce {
  private static final String NAME = "P7 exactly once";

  private final History history;
  private final Map<String, Put> putsByEtag = new HashMap<>();
  private final Map<String, Long> indexByEtag = new HashMap<>();
  private final Map<String, String> callerByEtag = new HashMap<>();
  private final Set<String> refusedEtags = new HashSet<>();

  /** Puts are numbered in the order that they began. */
  private final Map<String, Integer> numberByEtag = new HashMap<>();

  /** For a put that got 504: the number of the first put to begin afterwards. */
  private final Map<String, Integer> firstLaterByEtag = new HashMap<>();

  private int highestCommitted = -1;

  /** Not at once at format level 2, since the leader must first apply the raise. */
  private boolean authorsLogged;

  ExactlyOnce(History history) {
    this.history = history;
  }

  public void onSubmitted(Request request) {
    history.onSubmitted(request.getWrite());
    for (Put put : puts(request.getWrite())) {
      callerByEtag.put(put.getRecord().getEtag(), request.getCaller());
      putsByEtag.put(put.getRecord().getEtag(), put);
      numberByEtag.putIfAbsent(put.getRecord().getEtag(), numberByEtag.size());
    }
  }

  /** A JSON or S3 caller got 504, so the write must not take effect after one that begins later. */
  public void onGatewayTimeout(Write write) {
    puts(write)
        .forEach(put -> firstLaterByEtag.put(put.getRecord().getEtag(), numberByEtag.size()));
  }

  /** Takes what the caller was finally told. */
  public void onOutcome(Write write, Reply reply) {
    switch (reply.getError()) {
      case OUTCOME_UNKNOWN -> {}
      case UNAVAILABLE, NOT_LEADER -> requireNoEffect(write);
      case OK -> {
        requireDecision(write, reply);
        if (write.getReturnPrevious()) {
          Displacements.check(write, reply, history.step(reply.getIndex()));
        }
        OpRules.requireEffects(write, history.step(reply.getIndex()));
        ExactVersions.requireEffect(write, reply, history.step(reply.getIndex()));
        for (Put put : puts(write)) {
          Long index = indexByEtag.get(put.getRecord().getEtag());
          Violation.unless(
              Objects.equals(index, reply.getIndex()),
              NAME,
              () -> "a put acknowledged at " + reply.getIndex() + " is in the log at " + index);
        }
      }
      default -> {
        requireDecision(write, reply);
        requireNoEffect(write);
      }
    }
  }

  void onCommitted(long index, History.Step step) {
    Displacements.checkMoves(step);
    for (Change change : step.changes()) {
      String etag = change.getAfter().getEtag();
      Put put = putsByEtag.get(etag);
      authorsLogged |= !change.getBy().isEmpty();
      // A rename carries the etag to another key, and a patch keeps it.
      if (put != null
          && change.getKind() == Change.Kind.OBJECT
          && !ExactVersions.uncovers(change)
          && !isPatch(change)
          && put.getRecord().getKey().equals(change.getKey())) {
        Violation.unless(
            indexByEtag.put(etag, index) == null, NAME, () -> "put " + etag + " took effect twice");
        Violation.unless(
            !refusedEtags.contains(etag), NAME, () -> "put " + etag + " was refused, yet happened");
        Violation.unless(
            OpRules.decide(put, change.getBefore()) == ErrorCode.OK,
            NAME,
            () -> "put " + etag + " took effect against its condition");
        Violation.unless(
            highestCommitted < firstLaterByEtag.getOrDefault(etag, Integer.MAX_VALUE),
            NAME,
            () -> "put " + etag + " got 504, and took effect after a put that began later");
        Violation.unless(
            change.getBy().equals(callerByEtag.get(etag))
                || (change.getBy().isEmpty() && !authorsLogged),
            NAME,
            () -> "put " + etag + " is logged as made by '" + change.getBy() + "'");
        highestCommitted = Math.max(highestCommitted, numberByEtag.getOrDefault(etag, -1));
      }
    }
  }

  /** No put has attributes, and a second effect of one would leave them empty. */
  private static boolean isPatch(Change change) {
    return !change.getAfter().getAttributes().isEmpty();
  }

  private void requireNoEffect(Write write) {
    for (Put put : puts(write)) {
      String etag = put.getRecord().getEtag();
      refusedEtags.add(etag);
      Violation.unless(
          !indexByEtag.containsKey(etag), NAME, () -> "put " + etag + " happened, yet was refused");
    }
  }

  /** The reply must be the right one at some point within the entry that it names. */
  private void requireDecision(Write write, Reply reply) {
    Violation.unless(
        history.step(reply.getIndex()).stages().stream()
            .anyMatch(contents -> decide(write, contents) == reply.getError()),
        NAME,
        () -> reply.getError() + " at " + reply.getIndex() + " is not the outcome of " + write);
  }

  private static ErrorCode decide(Write write, History.Contents contents) {
    String bucket = write.getBucket();
    boolean exists = contents.buckets().contains(bucket);
    if (write.hasCreateBucket()) {
      return exists ? ErrorCode.BUCKET_ALREADY_EXISTS : ErrorCode.OK;
    }
    if (!exists || !Writes.otherBuckets(write).allMatch(contents.buckets()::contains)) {
      return ErrorCode.NO_SUCH_BUCKET;
    }
    if (write.hasDeleteBucket() && !contents.isEmpty(bucket)) {
      return ErrorCode.BUCKET_NOT_EMPTY;
    } else if (write.hasPutPart() || write.hasCompleteUpload() || write.hasAbortUpload()) {
      return contents.uploads().decide(write, contents);
    }
    return Writes.operations(write).stream()
        .map(op -> OpRules.decide(op, Writes.bucket(write, op), contents))
        .filter(code -> code != ErrorCode.OK)
        .findFirst()
        .orElseGet(
            () ->
                ExactBuckets.isOverQuota(write, contents) ? ErrorCode.ACCESS_DENIED : ErrorCode.OK);
  }

  private static List<Put> puts(Write write) {
    return Writes.operations(write).stream().filter(BatchOp::hasPut).map(BatchOp::getPut).toList();
  }
}
