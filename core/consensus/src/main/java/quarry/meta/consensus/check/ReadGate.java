package quarry.meta.consensus.check;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Clock;
import quarry.meta.consensus.history.Lineage;
import quarry.meta.consensus.wire.StateMetadata;

/**
 * Decides when a replica may answer a read. Public methods are safe on any thread.
 *
 * <p>A read first gets its {@link #ticketFor ticket}, then a {@link #judge verdict}. On {@code
 * WAIT} the host parks it, calls {@code Replica.requestCheck} if {@link #isFirstToWait} says so,
 * and asks for a new verdict after each {@code ReplicaEvents.readsAdvanced}. Tickets never fall, so
 * parked reads are released in order of arrival. If a read's check does not complete, the replica
 * passes its lag limit, and the verdict turns to {@code REFUSE}.
 */
public final class ReadGate {
  /** As a staleness bound: the read must reflect every write acknowledged before it began. */
  public static final long LINEARIZABLE = -1;

  /** The ticket of a read that needs no further check. */
  public static final long NO_TICKET = 0;

  /** What to do with a read. */
  public enum Verdict {
    SERVE,
    WAIT,
    REFUSE
  }

  private final Clock clock;
  private final long maxLagNanos;
  private final AtomicLong newestWaitedFor = new AtomicLong();
  private volatile long nextCheckId = 1;
  private volatile long appliedIndex;
  private volatile Lineage lineage = Lineage.of(StateMetadata.getDefaultInstance());
  private volatile @Nullable CheckStart confirmed;
  private volatile boolean isDiskHung;

  ReadGate(Clock clock, Duration maxLag) {
    this.clock = clock;
    this.maxLagNanos = maxLag.toNanos();
  }

  /**
   * Returns the check that a read, which has already arrived, must wait for.
   *
   * @param maxStalenessNanos the read's bound, or {@link #LINEARIZABLE}
   * @param minIndex the highest index that the read's session has seen
   */
  public long ticketFor(long maxStalenessNanos, long minIndex) {
    boolean freshEnough =
        maxStalenessNanos > 0 && hasApplied(minIndex) && stalenessNanos() <= maxStalenessNanos;
    return freshEnough ? NO_TICKET : ticket();
  }

  /** A session's index that is still ahead after a check was never committed, so is refused. */
  public Verdict judge(long ticket, long minIndex) {
    if (!isServing()) {
      return Verdict.REFUSE;
    }
    if (ticket > confirmedTicket()) {
      return Verdict.WAIT;
    }
    return hasApplied(minIndex) ? Verdict.SERVE : Verdict.REFUSE;
  }

  /** True once per ticket, so that only one of the reads that wait for it wakes the core thread. */
  public boolean isFirstToWait(long ticket) {
    return newestWaitedFor.get() < ticket
        && newestWaitedFor.getAndAccumulate(ticket, Math::max) < ticket;
  }

  /** The id of the first check that has not started yet. */
  public long ticket() {
    return nextCheckId;
  }

  /** The id of the newest check whose index is applied. */
  public long confirmedTicket() {
    CheckStart newest = confirmed;
    return newest == null ? NO_TICKET : newest.id();
  }

  /** Readers can see at least this much. */
  public long appliedIndex() {
    return appliedIndex;
  }

  /** The id of the history that is applied or being applied, or 0 if it has none yet. */
  public long historyId() {
    return lineage.historyId();
  }

  /** Which log this replica holds. It covers every index that a reply can name. */
  public Lineage lineage() {
    return lineage;
  }

  /** Whether the replica is within its lag limit, and can read its store. */
  public boolean isServing() {
    return !isDiskHung && stalenessNanos() <= maxLagNanos;
  }

  public long maxLagNanos() {
    return maxLagNanos;
  }

  public boolean isDiskHung() {
    return isDiskHung;
  }

  /** Refuses every read while the store's disk does not answer. */
  public void setDiskHung(boolean hung) {
    isDiskHung = hung;
  }

  /** What was applied when the newest confirmed check started, or 0 if there is none. */
  public long indexAtConfirmedCheck() {
    CheckStart newest = confirmed;
    return newest == null ? 0 : newest.appliedIndex();
  }

  /**
   * The time since the newest confirmed check started, or {@link Long#MAX_VALUE} if there is none.
   * The monotonic clock may miss a suspension and the wall clock may step back, so the one that has
   * moved more is believed.
   */
  public long stalenessNanos() {
    CheckStart newest = confirmed;
    if (newest == null) {
      return Long.MAX_VALUE;
    }
    // Less one, since two readings a moment apart can differ by a whole millisecond.
    long wallMillis = clock.wallMillis() - newest.wallMillis() - 1;
    return Math.max(clock.nanos() - newest.nanos(), TimeUnit.MILLISECONDS.toNanos(wallMillis));
  }

  /** On the core thread, before any message of the check is sent. */
  CheckStart startCheck() {
    CheckStart start = new CheckStart(nextCheckId, clock.nanos(), clock.wallMillis(), appliedIndex);
    nextCheckId = start.id() + 1;
    return start;
  }

  /** On the core thread, before any check that needs the index is confirmed. */
  void applied(long index) {
    appliedIndex = index;
  }

  /** On the core thread, before readers can see any entry that it adds. */
  void know(Lineage known) {
    lineage = known;
  }

  void confirm(CheckStart check) {
    confirmed = check;
  }

  /** Refuses every read until another check is confirmed. */
  void close() {
    confirmed = null;
  }

  private boolean hasApplied(long unsignedIndex) {
    return Long.compareUnsigned(unsignedIndex, appliedIndex) <= 0;
  }
}
