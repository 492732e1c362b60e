package quarry.meta.namespace.write;

import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.SessionEvent;
import quarry.meta.namespace.state.Answer;
import quarry.meta.namespace.state.Session;
import quarry.meta.namespace.state.SessionTable;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.WriteId;

/**
 * The session table as it will be once every decided entry is applied. Only the leader knows how
 * long sessions have been idle, and it logs each expiry, so no replica needs a clock. A new leader
 * counts every session as just used.
 */
final class LeaderSessions {
  /** Spreads a mass expiry over many entries. */
  private static final int MAX_IDLE_EXPIRIES_PER_ENTRY = 256;

  private final SessionTable table;
  private final WriteLimits limits;

  /** Longest idle first. */
  private final LinkedHashMap<Long, Long> lastUsedNanos = new LinkedHashMap<>();

  private long nowNanos;

  LeaderSessions(SessionTable table, WriteLimits limits, long nowNanos) {
    this.table = table;
    this.limits = limits;
    table.ids().forEach(id -> lastUsedNanos.put(id, nowNanos));
  }

  /** Notes the time, and expires sessions that have been idle for too long. */
  void startEntry(Draft draft, long nanoTime) {
    nowNanos = nanoTime;
    for (int i = 0; i < MAX_IDLE_EXPIRIES_PER_ENTRY && !lastUsedNanos.isEmpty(); i++) {
      if (nowNanos - lastUsedNanos.firstEntry().getValue() <= limits.sessionIdle().toNanos()) {
        return;
      }
      expireLongestIdle(draft);
    }
  }

  Outcome open(Draft draft) {
    long id = draft.nextSerial();
    table.open(id);
    draft.add(new SessionEvent.Opened(id));
    used(id, draft);
    return new Outcome(ErrorCode.OK, id, draft.timeMs());
  }

  /** Returns the answer to a write that must not be decided now, or null if it is new. */
  @Nullable Answer screen(WriteId id) {
    Session session = table.get(id.getSession());
    if (session == null) {
      return refusal(ErrorCode.SESSION_EXPIRED);
    }
    if (id.getSequence() < session.settledBelow()) {
      return refusal(ErrorCode.OUTCOME_UNKNOWN);
    }
    Answer earlier = session.find(id.getSequence());
    boolean isFull =
        session.size() >= limits.sessionAnswers()
            && session.sizeFrom(settledBelow(id)) >= limits.sessionAnswers();
    return earlier == null && isFull ? refusal(ErrorCode.UNAVAILABLE) : earlier;
  }

  void remember(WriteId id, Answer answer, Draft draft) {
    table.add(id.getSession(), answer, settledBelow(id));
    draft.add(
        new SessionEvent.Answered(
            id.getSession(), id.getSequence(), settledBelow(id), answer.outcome()));
    used(id.getSession(), draft);
  }

  private void used(long id, Draft draft) {
    lastUsedNanos.putLast(id, nowNanos);
    while (lastUsedNanos.size() > limits.sessions() || table.answers() > limits.totalAnswers()) {
      expireLongestIdle(draft);
    }
  }

  private void expireLongestIdle(Draft draft) {
    long id = lastUsedNanos.pollFirstEntry().getKey();
    table.expire(id);
    draft.add(new SessionEvent.Expired(id));
  }

  /** A write cannot settle itself. */
  private static long settledBelow(WriteId id) {
    return Math.min(id.getSettledBelow(), id.getSequence());
  }

  private static Answer refusal(ErrorCode error) {
    return new Answer(0, Outcome.refused(error), 0);
  }
}
