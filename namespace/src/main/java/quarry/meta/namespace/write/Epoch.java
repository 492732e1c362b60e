package quarry.meta.namespace.write;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.namespace.state.AppliedState;

/**
 * One spell of leadership, on the pipeline's thread. A write is read, decided in the order of
 * {@link Rounds}, proposed, committed, and retired once applied. Nothing here outlives the epoch.
 */
public final class Epoch {
  private final long number;
  private final AppliedState state;
  private final PipelineHost host;
  private final WriteLimits limits;
  private final Decider decider;
  private final PendingRows pending = new PendingRows();

  private final Rounds rounds = new Rounds();

  /** Proposed and not yet retired, oldest first. */
  private final Deque<Draft> proposed = new ArrayDeque<>();

  /** Ordinary writes for the next round. */
  private List<Attempt> gathered = new ArrayList<>();

  private int gatheredKeys;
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
    this.decider = new Decider(number, handover, pending, host, limits);
  }

  public void submit(Attempt attempt) {
    if (isFull()) {
      retireApplied();
    }
    if (isFull()) {
      attempt.done().accept(WriteReplies.OVERLOADED);
      return;
    }
    heldKeys += attempt.weight();
    heldBytes += attempt.bytes();
    if (attempt.isBulk()) {
      start(List.of(attempt));
      return;
    }
    gathered.add(attempt);
    gatheredKeys += attempt.weight();
    if (gatheredKeys >= Round.MAX_KEYS) {
      startGathered();
    }
  }

  public void poll() {
    startGathered();
    for (Round round = rounds.takeReady(); round != null; round = rounds.takeReady()) {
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
    for (Round round = rounds.takeAny(); round != null; round = rounds.takeAny()) {
      gathered.addAll(round.attempts);
    }
    gathered.forEach(attempt -> attempt.done().accept(WriteReplies.NOT_LEADER));
  }

  private void startGathered() {
    if (!gathered.isEmpty()) {
      start(gathered);
      gathered = new ArrayList<>(gathered.size());
      gatheredKeys = 0;
    }
  }

  private void start(List<Attempt> attempts) {
    Round round = new Round(attempts, appliedIndex());
    rounds.add(round);
    round.start(state, host, heldKeys);
  }

  private void decide(Attempt attempt) {
    Draft draft = openDraft();
    draft.answerOnCommit(attempt, decider.decide(attempt, draft));
    if (draft.bytes() >= limits.entryBytes()) {
      proposeOpen();
    }
  }

  private void refuseUnread(Attempt attempt) {
    heldKeys -= attempt.weight();
    heldBytes -= attempt.bytes();
    attempt.done().accept(WriteReplies.UNREADABLE);
  }

  private Draft openDraft() {
    if (open == null) {
      open = new Draft(totals, host.wallMillis());
      decider.startEntry(open);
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
        payload,
        index -> {
          uncommitted--;
          draft.committed(index);
        });
  }

  /** Forgets the entries that every undecided write, and every later one, reads from the store. */
  private void retireApplied() {
    long floorIndex = rounds.floorIndex(appliedIndex());
    while (!proposed.isEmpty()
        && proposed.getFirst().index() != 0
        && proposed.getFirst().index() <= floorIndex) {
      Draft draft = proposed.removeFirst();
      pending.retire(draft.effects().size());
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
