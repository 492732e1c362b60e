package quarry.meta.namespace.write;

import java.util.List;
import java.util.function.LongSupplier;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.PayloadExtension;
import quarry.meta.namespace.state.EpochStart;
import quarry.meta.namespace.state.LoggedOutcome;
import quarry.meta.namespace.state.Settings;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.TimeReset;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteId;

/** Settles each attempt of one epoch in turn: as a retry, as a refusal, or as a new write. */
final class Decider {

  private static final Draft.Result TOO_LATE =
      WriteReplies.of(
          Replies.unavailable("the write reached the leader too late").toBuilder()
              .setCause(Cause.TOO_LATE)
              .build());

  private static final Draft.Result REVOKED =
      WriteReplies.of(
          Replies.error(ErrorCode.ACCESS_DENIED, "this credential has been revoked or replaced"));

  private final PipelineHost host;
  private final DeadlineClock deadlines;
  private final PendingRows pending;
  private final LeaderSessions sessions;
  private final LeaderSettings settings;
  private final ClassRules classes;

  Decider(
      long epoch,
      EpochStart start,
      PendingRows pending,
      PipelineHost host,
      WriteLimits limits,
      LongSupplier random) {
    this.host = host;
    this.deadlines = new DeadlineClock(epoch, host);
    this.pending = pending;
    this.sessions = new LeaderSessions(start.sessions(), limits, random, host.nanoTime());
    this.settings = new LeaderSettings(start.settings());
    this.classes = new ClassRules(settings);
  }

  boolean needsSurvey() {
    return host.formatLevel() >= FormatLevel.SECOND && classes.needsSurvey();
  }

  /** Adds a reset to the settings, along with whatever else the draft does. */
  void record(TimeReset reset, Draft draft) {
    String name = TimeReset.nameOf(settings.decided().under(TimeReset.PREFIX).size() + 1);
    settings.set(settings.decided().with(name, reset.value()), draft);
  }

  void startEntry(Draft draft) {
    sessions.startEntry(draft, host.nanoTime());
  }

  /** Adds to the draft whatever the attempt changes. */
  Draft.Result decide(PendingWrite attempt, Draft draft) {
    Draft.Result result = decide(attempt, draft, host.formatLevel() >= FormatLevel.SECOND);
    return attempt.request.hasDecideBy()
        ? index -> result.at(index).toBuilder().setLeaderTime(deadlines.now()).build()
        : result;
  }

  private Draft.Result decide(PendingWrite attempt, Draft draft, boolean isSecondLevel) {
    Request request = attempt.request;
    if ((attempt.edit != null || attempt.resetsTime()) && isWithdrawn(request)) {
      return REVOKED;
    }
    if (attempt.edit != null) {
      return WriteReplies.of(
          isSecondLevel ? settings.edit(attempt.edit, draft) : WriteReplies.NEEDS_SECOND_LEVEL);
    }
    if (request.getWrite().hasOpenSession() || request.getWrite().hasCloseSession()) {
      Outcome outcome = openOrClose(request, draft, isSecondLevel);
      return WriteReplies.of(attempt.kind(), new LoggedOutcome(0, outcome, 0));
    }
    // A retry is answered even if it is late: the first attempt was not.
    LoggedOutcome earlier =
        request.hasWriteId() ? sessions.screen(request.getWriteId(), request.getSender()) : null;
    if (earlier != null) {
      Draft.Result again = WriteReplies.of(attempt.kind(), earlier);
      return request.getWrite().getReturnPrevious()
          ? index -> DisplacedRecords.gone(again.at(index))
          : again;
    }
    if (isWithdrawn(request)) {
      return REVOKED;
    }
    if (request.hasDecideBy() && deadlines.hasPassed(request.getDecideBy())) {
      return TOO_LATE;
    }
    String noSpace = host.spaceProblem();
    if (!noSpace.isEmpty() && new Decision(attempt, pending, draft, isSecondLevel).addsData()) {
      return WriteReplies.of(
          Replies.unavailable(noSpace).toBuilder().setCause(Cause.NO_SPACE).build());
    }
    Reply unknownClass = isSecondLevel ? classes.refusalOf(attempt, draft) : null;
    return unknownClass != null
        ? WriteReplies.of(unknownClass)
        : decideNew(attempt, draft, isSecondLevel);
  }

  /**
   * A change can wait long after it was let in, and must not follow the end of its author's key.
   */
  boolean isWithdrawn(Request request) {
    String keyId = request.getCallerKeyId();
    String secret = request.getCallerSecret();
    return (!keyId.isEmpty() && settings.decided().get(Settings.REVOKED + keyId) != null)
        || (!secret.isEmpty() && settings.decided().isRetired(secret));
  }

  private Outcome openOrClose(Request request, Draft draft, boolean isSecondLevel) {
    Write write = request.getWrite();
    if (write.hasCloseSession()) {
      return sessions.close(write.getCloseSession().getSession(), request.getSender(), draft);
    }
    return sessions.open(draft, request.getSender(), isSecondLevel);
  }

  private Draft.Result decideNew(PendingWrite attempt, Draft draft, boolean isSecondLevel) {
    Request request = attempt.request;
    int firstEffect = draft.effects().size();
    Outcome outcome = new Decision(attempt, pending, draft, isSecondLevel).decide();
    List<Effect> effects = draft.effects().subList(firstEffect, draft.effects().size());
    if (isSecondLevel) {
      classes.onWritten(effects, draft);
    }
    LoggedOutcome answer = new LoggedOutcome(request.getWriteId().getSequence(), outcome, 0);
    if (request.hasWriteId()) {
      sessions.claim(request.getWriteId().getSession(), request.getSender(), draft, isSecondLevel);
      sessions.remember(request.getWriteId(), answer, draft);
    }
    Draft.Result result = WriteReplies.of(attempt.kind(), answer);
    if (!request.getWrite().getReturnPrevious() || outcome.error() != ErrorCode.OK) {
      return result;
    }
    if (request.hasWriteId()) {
      WriteId id = request.getWriteId();
      draft.add(
          new PayloadExtension.Span(
              id.getSession(), id.getSequence(), firstEffect, effects.size()));
    }
    List<Effect> own = List.copyOf(effects);
    return index -> DisplacedRecords.with(result.at(index), request.getWrite(), own);
  }
}
