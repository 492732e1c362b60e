package quarry.meta.namespace.write;

import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.state.Answer;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Request;

/** Settles each attempt of one epoch in turn: as a retry, as a refusal, or as a new write. */
final class Decider {
  private static final Draft.Result NEEDS_SECOND_LEVEL =
      WriteReplies.of(
          Replies.error(
              ErrorCode.UPGRADE_REQUIRED, "this needs format level 2; run 'quarry-meta upgrade'"));

  private final PipelineHost host;
  private final PendingRows pending;
  private final LeaderSessions sessions;
  private final LeaderSettings settings;

  Decider(AppliedState.Handover start, PendingRows pending, PipelineHost host, WriteLimits limits) {
    this.host = host;
    this.pending = pending;
    this.sessions = new LeaderSessions(start.sessions(), limits, host.nanoTime());
    this.settings = new LeaderSettings(start.settings());
  }

  void startEntry(Draft draft) {
    sessions.startEntry(draft, host.nanoTime());
  }

  /** Adds to the draft whatever the attempt changes. */
  Draft.Result decide(Attempt attempt, Draft draft) {
    boolean isSecondLevel = host.formatLevel() >= FormatLevel.SECOND;
    if (attempt.edit != null) {
      return isSecondLevel
          ? WriteReplies.of(settings.edit(attempt.edit, draft))
          : NEEDS_SECOND_LEVEL;
    }
    return WriteReplies.of(attempt.kind(), answer(attempt, draft, isSecondLevel));
  }

  private Answer answer(Attempt attempt, Draft draft, boolean isSecondLevel) {
    Request request = attempt.request;
    if (request.getWrite().hasOpenSession()) {
      Outcome opened = sessions.open(draft);
      sessions.claim(opened.number(), request.getSender(), draft, isSecondLevel);
      return new Answer(0, opened, 0);
    }
    if (request.hasWriteId()) {
      Answer earlier = sessions.screen(request.getWriteId(), request.getSender());
      if (earlier != null) {
        return earlier;
      }
      sessions.claim(request.getWriteId().getSession(), request.getSender(), draft, isSecondLevel);
    }
    Outcome outcome = new Decision(attempt, pending, draft).decide();
    Answer answer = new Answer(request.getWriteId().getSequence(), outcome, 0);
    if (request.hasWriteId()) {
      sessions.remember(request.getWriteId(), answer, draft);
    }
    return answer;
  }
}
