package quarry.meta.namespace.write;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.namespace.state.Answer;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * One spell of leadership, on the pipeline's thread. A write is read, decided in arrival order,
 * proposed, committed, and retired once applied. Nothing here outlives the epoch.
 */
public final class Epoch {
  private final long number;
  private final AppliedState state;
  private final PipelineHost host;
  private final WriteLimits limits;
  private final LeaderSessions sessions;
  private final PendingRows pending = new PendingRows();

  /** Undecided, oldest first. The last one may be {@link #gathering}. */
  private final Deque<Round> rounds = new ArrayDeque<>();

  /** Proposed and not yet retired, oldest first. */
  private final Deque<Draft> proposed = new ArrayDeque<>();

  private @Nullable Round gathering;
  private @Nullable Draft open;
  private Totals totals;
  private int uncommitted;
  private int heldKeys;
  private long heldBytes;

  public Epoch(long number, AppliedState state, PipelineHost host, WriteLimits limits) {
    this.number = number;
    this.state = state;
    this.host = host;
    this.limits = limits;
    AppliedState.Handover handover = state.handover();
    this.totals = handover.totals();
    this.sessions = new LeaderSessions(handover.sessions(), limits, host.nanoTime());
  }

  public void submit(Request request, Consumer<Reply> done) {
    if (isFull()) {
      retireApplied();
    }
    if (isFull()) {
      done.accept(WriteReplies.OVERLOADED);
      return;
    }
    Attempt attempt = new Attempt(request, done);
    heldKeys += attempt.weight();
    heldBytes += request.getSerializedSize();
    Round round = gathering;
    if (round == null) {
      round = new Round(appliedIndex());
      gathering = round;
      rounds.add(round);
    }
    round.add(attempt, state);
    if (round.isFull()) {
      startReads();
    }
  }

  public void poll() {
    startReads();
    while (!rounds.isEmpty() && rounds.getFirst().isFinished()) {
      Round round = rounds.removeFirst();
      for (Attempt attempt : round.attempts) {
        if (round.hasFailed()) {
          refuseUnread(attempt);
        } else {
          decide(attempt);
        }
      }
    }
    if (uncommitted < limits.entriesInFlight()) {
      proposeOpen();
    }
    retireApplied();
  }

  /** Answers every waiting caller. Only what was proposed can still take effect. */
  public void end() {
    proposed.forEach(draft -> draft.abandon(WriteReplies.OUTCOME_UNKNOWN));
    if (open != null) {
      open.abandon(WriteReplies.NOT_LEADER);
    }
    for (Round round : rounds) {
      round.attempts.forEach(attempt -> attempt.done.accept(WriteReplies.NOT_LEADER));
    }
  }

  private void startReads() {
    Round round = gathering;
    if (round != null) {
      gathering = null;
      round.start(state, host, heldKeys);
    }
  }

  private void decide(Attempt attempt) {
    Draft draft = openDraft();
    draft.answerOnCommit(attempt, answer(attempt, draft));
    if (draft.bytes() >= limits.entryBytes()) {
      proposeOpen();
    }
  }

  private Answer answer(Attempt attempt, Draft draft) {
    Request request = attempt.request;
    if (request.getWrite().hasOpenSession()) {
      return new Answer(0, sessions.open(draft), 0);
    }
    Answer earlier = request.hasWriteId() ? sessions.screen(request.getWriteId()) : null;
    if (earlier != null) {
      return earlier;
    }
    Outcome outcome = new Decision(attempt, pending, draft).decide();
    Answer answer = new Answer(request.getWriteId().getSequence(), outcome, 0);
    if (request.hasWriteId()) {
      sessions.remember(request.getWriteId(), answer, draft);
    }
    return answer;
  }

  private void refuseUnread(Attempt attempt) {
    heldKeys -= attempt.weight();
    heldBytes -= attempt.request.getSerializedSize();
    attempt.done.accept(WriteReplies.UNREADABLE);
  }

  private Draft openDraft() {
    if (open == null) {
      open = new Draft(totals, host.wallMillis());
      sessions.startEntry(open, host.nanoTime());
    }
    return open;
  }

  private void proposeOpen() {
    Draft draft = open;
    if (draft == null) {
      return;
    }
    open = null;
    Payload payload = draft.toPayload();
    totals = payload.totals();
    proposed.add(draft);
    uncommitted++;
    host.propose(
        number,
        payload.encode(),
        index -> {
          uncommitted--;
          draft.committed(index);
        });
  }

  /** Forgets the entries that every undecided write, and every later one, reads from the store. */
  private void retireApplied() {
    long floorIndex = rounds.isEmpty() ? appliedIndex() : rounds.getFirst().floorIndex;
    while (!proposed.isEmpty()
        && proposed.getFirst().index() != 0
        && proposed.getFirst().index() <= floorIndex) {
      Draft draft = proposed.removeFirst();
      draft.effects().forEach(pending::retire);
      heldKeys -= draft.heldKeys();
      heldBytes -= draft.heldBytes();
    }
  }

  private boolean isFull() {
    return heldKeys >= limits.heldKeys() || heldBytes >= limits.heldBytes();
  }

  private long appliedIndex() {
    return state.views().position().index();
  }
}
