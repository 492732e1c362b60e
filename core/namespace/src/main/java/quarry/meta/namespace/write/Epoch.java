package quarry.meta.namespace.write;

import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.EpochStart;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.TimeReset;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;

/**
 * One spell of leadership, on the pipeline's thread. A write is read, decided in the order of
 * {@link UndecidedWrites}, proposed, committed, and retired once applied. Nothing here outlives the
 * epoch.
 */
public final class Epoch {
  /** Their cache entries are fetched together, and the processor's cache must hold them. */
  private static final int MAX_GATHERED_KEYS = 128;

  /** A lighter entry has room for any write. */
  private static final int FULL_ENTRY_WEIGHT = Limits.ENTRY_WEIGHT - Limits.WRITE_WEIGHT;

  /** The log has an entry in each such span of its time. Billing periods are multiples of it. */
  private static final long TICK_MS = 1000;

  private final long number;
  private final AppliedState state;
  private final PipelineHost host;
  private final WriteLimits limits;
  private final Decider decider;
  private final ClassSurvey survey;
  private final OldRecordBytes old;
  private final PendingRows pending = new PendingRows();
  private final UndecidedWrites undecided;

  /** Proposed and not yet retired, oldest first. */
  private final Deque<Draft> proposed = new ArrayDeque<>();

  /** Writes whose reads have yet to start. */
  private final List<PendingWrite> gathered = new ArrayList<>();

  private int gatheredKeys;
  private @Nullable Draft open;
  private long begunNanos;
  private Totals totals;
  private int uncommitted;
  private int heldKeys;
  private long heldBytes;

  public Epoch(
      long number, AppliedState state, PipelineHost host, WriteLimits limits, LongSupplier random) {
    this.number = number;
    this.state = state;
    this.host = host;
    this.limits = limits;
    this.begunNanos = host.nanoTime();
    this.old = new OldRecordBytes(limits.oldRecordBytes());
    this.undecided = new UndecidedWrites(state, host, old, pending);
    EpochStart epochStart = state.epochStart();
    this.totals = epochStart.totals().apartFromOtherRestores(random);
    this.decider = new Decider(number, epochStart, pending, host, limits, random);
    this.survey = new ClassSurvey(state, epochStart.settings(), host, this::submit);
  }

  public void submit(PendingWrite attempt) {
    if (isFull()) {
      retireApplied();
    }
    if (isFull()) {
      attempt.done().accept(WriteReplies.OVERLOADED);
      return;
    }
    heldKeys += attempt.weight();
    heldBytes += attempt.bytes();
    gathered.add(attempt);
    gatheredKeys += attempt.weight();
    if (gatheredKeys >= MAX_GATHERED_KEYS) {
      startGathered();
    }
  }

  /** Decides what it can, and proposes only the entries that are full. */
  public void decideReady() {
    if (totals.objects() > 0 && decider.needsSurvey()) {
      survey.poll();
    }
    startGathered();
    undecided.takeReady(this::decide, this::refuseUnread);
    retireApplied();
  }

  public void poll() {
    decideReady();
    if (uncommitted < limits.entriesInFlight()) {
      proposeOpen();
    }
  }

  /**
   * Starts an entry, which may stay empty, unless the log has one in this second. So its readers
   * see time pass while nobody writes. While the log's time is stuck, they still get an entry a
   * second. Returns the milliseconds after which to call it again.
   */
  public long tick() {
    long nowMs = host.logMillis(totals.timeMs());
    boolean stuck = nowMs < totals.timeMs();
    long quietMs = TimeUnit.NANOSECONDS.toMillis(host.nanoTime() - begunNanos);
    boolean due = stuck ? quietMs >= TICK_MS : nowMs / TICK_MS > totals.timeMs() / TICK_MS;
    if (due && open == null && uncommitted < limits.entriesInFlight()) {
      begin(Math.max(nowMs, totals.timeMs()));
    }
    return TICK_MS - (stuck ? (due ? 0 : quietMs) : Math.floorMod(nowMs, TICK_MS));
  }

  /** Answers every waiting caller. Only what was proposed can still take effect. */
  public void end() {
    proposed.forEach(draft -> draft.abandon(WriteReplies.OUTCOME_UNKNOWN));
    if (open != null) {
      open.abandon(WriteReplies.NOT_LEADER);
    }
    undecided.forEach(gathered::add);
    gathered.forEach(attempt -> attempt.done().accept(WriteReplies.NOT_LEADER));
  }

  private void startGathered() {
    if (!gathered.isEmpty()) {
      undecided.start(gathered, this::decide);
      gathered.clear();
      gatheredKeys = 0;
    }
  }

  private void decide(PendingWrite attempt) {
    if (!chargeMovedRecords(attempt)) {
      refuse(attempt, WriteReplies.OVERLOADED);
      return;
    }
    Draft.Result result =
        attempt.resetsTime() && !decider.isWithdrawn(attempt.request)
            ? WriteReplies.of(resetTime())
            : decider.decide(attempt, openDraft());
    Draft draft = openDraft();
    draft.answerOnCommit(attempt, result);
    if (draft.bytes() >= limits.entryBytes() || draft.weight() >= FULL_ENTRY_WEIGHT) {
      proposeOpen();
    }
  }

  /**
   * A rename copies a source that is only pending, and no read has paid for that. Returns false if
   * there is no room. The write cannot wait for some: nothing is retired while it is undecided.
   */
  private boolean chargeMovedRecords(PendingWrite attempt) {
    long bytes = attempt.unreadSourceBytes(pending);
    if (bytes > 0) {
      if (old.isFull()) {
        return false;
      }
      old.add(bytes);
      attempt.oldBytes += bytes;
    }
    return true;
  }

  /** Starts an entry whose time is lower than the last one's. */
  private Reply resetTime() {
    OptionalLong agreed = host.majorityMillis();
    if (host.formatLevel() < FormatLevel.SECOND) {
      return WriteReplies.NEEDS_SECOND_LEVEL;
    } else if (agreed.isEmpty()) {
      return Replies.error(
          ErrorCode.INVALID_ARGUMENT, "no majority of voters agrees on the time; set their clocks");
    }
    proposeOpen();
    Instant from = Instant.ofEpochMilli(totals.timeMs());
    Instant to = Instant.ofEpochMilli(agreed.getAsLong());
    if (!from.isAfter(to)) {
      return Reply.newBuilder().setMessage("The log's time is not ahead; nothing changed").build();
    }
    decider.record(new TimeReset(from.toEpochMilli(), to.toEpochMilli()), begin(to.toEpochMilli()));
    return Reply.newBuilder().setMessage("Set the log's time from " + from + " to " + to).build();
  }

  private void refuseUnread(PendingWrite attempt) {
    refuse(attempt, WriteReplies.UNREADABLE);
  }

  private void refuse(PendingWrite attempt, Reply refusal) {
    heldKeys -= attempt.weight();
    heldBytes -= attempt.bytes();
    old.add(-attempt.oldBytes);
    attempt.done().accept(refusal);
  }

  private Draft openDraft() {
    return open != null ? open : begin(Math.max(totals.timeMs(), host.logMillis(totals.timeMs())));
  }

  private Draft begin(long timeMs) {
    Draft draft = new Draft(totals, timeMs);
    open = draft;
    begunNanos = host.nanoTime();
    decider.startEntry(draft);
    return draft;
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
    long floorIndex = undecided.floorIndex(appliedIndex());
    while (!proposed.isEmpty()
        && proposed.getFirst().index() != 0
        && proposed.getFirst().index() <= floorIndex) {
      Draft draft = proposed.removeFirst();
      pending.retire(draft.effects().size());
      heldKeys -= draft.heldKeys();
      heldBytes -= draft.heldBytes();
      old.add(-draft.oldBytes());
    }
  }

  private boolean isFull() {
    return heldKeys >= limits.heldKeys() || heldBytes >= limits.heldBytes() || old.isFull();
  }

  private long appliedIndex() {
    return state.views().position().index();
  }
}
