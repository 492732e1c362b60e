package quarry.meta.namespace.write;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.codec.Totals;
import quarry.meta.protocol.ClockReference;
import quarry.meta.protocol.Limits;

/** One epoch's log entries: when each begins, what time it has, and when it is proposed. */
final class Drafts {
  /** A lighter entry has room for any write. */
  private static final int FULL_ENTRY_WEIGHT = Limits.ENTRY_WEIGHT - Limits.WRITE_WEIGHT;

  /** The log has an entry in each such span of its time. Billing periods are multiples of it. */
  private static final long TICK_MS = 1000;

  private static final long RETRY_MS = 50;

  /** Distant or slow disks take long over a commit even when idle, so its work counts for less. */
  private static final int UNCOMMITTED_DIVISOR = 4;

  private final long epoch;
  private final PipelineHost host;
  private final WriteLimits limits;
  private final ClockWatch clocks;
  private final DeadlineClock deadlines;
  private final Consumer<Draft> onBegun;
  private final Consumer<Draft> onClosing;

  /** Proposed and not yet retired, oldest first. */
  private final Deque<Draft> proposed = new ArrayDeque<>();

  private @Nullable Draft open;
  private long begunNanos;

  /** As of the last proposal. */
  private Totals totals;

  private int uncommitted;

  Drafts(
      long epoch,
      Totals totals,
      PipelineHost host,
      WriteLimits limits,
      LeaderSettings settings,
      DeadlineClock deadlines,
      Consumer<Draft> onBegun,
      Consumer<Draft> onClosing) {
    this.epoch = epoch;
    this.totals = totals;
    this.host = host;
    this.limits = limits;
    this.clocks = new ClockWatch(host, settings);
    this.deadlines = deadlines;
    this.onBegun = onBegun;
    this.onClosing = onClosing;
    this.begunNanos = host.nanoTime();
  }

  /** Whether a write that is decided now gets the present time. Ask before each run of them. */
  boolean prepareToDecide() {
    boolean knowsTime = host.knowsTime();
    if (open != null && (!knowsTime || quietMs() > TICK_MS)) {
      proposeOpen();
    }
    return knowsTime;
  }

  private long quietMs() {
    return TimeUnit.NANOSECONDS.toMillis(host.nanoTime() - begunNanos);
  }

  /** Returns the draft that takes the next decision, and begins it if need be. */
  Draft open() {
    return open != null ? open : beginNow(host.logMillis(totals.timeMs()));
  }

  /**
   * Proposes the open draft, if there is one, and begins the next at the clocks' time, even if that
   * is earlier.
   */
  Draft beginAt(long timeMs) {
    proposeOpen();
    clocks.anchor(timeMs, host.nanoTime());
    return begin(timeMs);
  }

  private Draft beginNow(long clockMs) {
    long nanos = host.nanoTime();
    Draft draft = begin(Math.max(totals.timeMs(), clockMs));
    clocks.check(totals.timeMs(), clockMs, nanos, draft);
    return draft;
  }

  private Draft begin(long timeMs) {
    Draft draft = new Draft(totals, timeMs, host.formatLevel());
    open = draft;
    begunNanos = host.nanoTime();
    onBegun.accept(draft);
    return draft;
  }

  /**
   * Starts an entry, which may stay empty, unless the log has one in this second. So its readers
   * see time pass while nobody writes. While the log's time is stuck, they still get an entry a
   * second. Returns the milliseconds after which to call it again.
   */
  long tick() {
    if (!host.knowsTime()) {
      return RETRY_MS;
    }
    long nowMs = host.logMillis(totals.timeMs());
    boolean stuck = nowMs < totals.timeMs();
    long quietMs = quietMs();
    boolean due = stuck ? quietMs >= TICK_MS : nowMs / TICK_MS > totals.timeMs() / TICK_MS;
    if (due && open == null && uncommitted < limits.entriesInFlight()) {
      beginNow(nowMs);
    }
    return TICK_MS - (stuck ? (due ? 0 : quietMs) : Math.floorMod(nowMs, TICK_MS));
  }

  void proposeIfFull() {
    if (open != null
        && (open.bytes() >= limits.entryBytes() || open.weight() >= FULL_ENTRY_WEIGHT)) {
      proposeOpen();
    }
  }

  /** While many entries await their commit, the open one keeps growing. */
  void proposeIfFewInFlight() {
    if (uncommitted < limits.entriesInFlight()) {
      proposeOpen();
    }
  }

  /** Returns the work in entries that have been proposed, and not yet applied. */
  long backlog(long appliedIndex) {
    long work = 0;
    for (Draft draft : proposed.reversed()) {
      if (draft.index() != 0 && draft.index() <= appliedIndex) {
        break;
      }
      long own = WriteLimits.work(draft.heldKeys(), draft.heldBytes());
      work += draft.index() == 0 ? own / UNCOMMITTED_DIVISOR : own;
    }
    return work;
  }

  /** Removes and returns the oldest draft, if it was committed at or below the index. */
  @Nullable Draft retire(long index) {
    Draft oldest = proposed.peekFirst();
    return oldest != null && oldest.index() != 0 && oldest.index() <= index
        ? proposed.removeFirst()
        : null;
  }

  /** Answers every waiting caller. Only what was proposed can still take effect. */
  void abandon() {
    proposed.forEach(draft -> draft.abandon(WriteReplies.OUTCOME_UNKNOWN));
    if (open != null) {
      open.abandon(WriteReplies.NOT_LEADER);
    }
  }

  private void proposeOpen() {
    Draft draft = open;
    if (draft == null) {
      return;
    }
    open = null;
    onClosing.accept(draft);
    Payload payload = draft.toPayload();
    totals = payload.totals();
    proposed.add(draft);
    uncommitted++;
    ClockReference reference = clocks.takeReference(totals);
    host.propose(
        epoch,
        payload,
        index -> {
          uncommitted--;
          if (reference != null) {
            host.shareClockReference(reference);
          }
          draft.committed(index, deadlines);
        });
  }
}
