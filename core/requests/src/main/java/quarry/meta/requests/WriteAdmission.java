package quarry.meta.requests;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Clock;
import quarry.meta.namespace.write.PendingWrite;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.wire.Request;

/**
 * The one place where writes wait for a busy leader, or are refused for its load. It admits only
 * what the leader can finish soon, and the pipeline takes only what keeps it busy, so that the
 * order is chosen here: first an operator's calls, which are never refused, and then each caller in
 * turn. Bulk writes have room of their own.
 *
 * <p>Nothing here knows of earlier attempts, so a refusal speaks only for its own, and a write is
 * never dropped for being late. See journal/write-admission.md. Safe on any thread.
 */
final class WriteAdmission {
  /** A backlog is taken in parts of this much work, which take about a millisecond to decide. */
  static final int WORK_PER_PART = 1024;

  /** Outlasts a refused client's longest pause, and leaves a JSON or S3 write most of its time. */
  private static final long ORDINARY_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  private static final long BULK_WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The pipeline may be behind by what it does in this long. */
  private static final long PIPELINE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Fills every reader and several entries, and lets the apply step pause at ordinary load. */
  private static final long MIN_PIPELINE_WORK = 4096;

  /** Writes that were taken together, and whether their size left others waiting. */
  record Part(List<PendingWrite> writes, boolean isBacklog) {}

  private final Clock clock;
  private final Runnable wake;
  private volatile boolean isCrowded;
  private volatile long waitNanos;

  // Guarded by this.
  private final List<PendingWrite> exempt = new ArrayList<>();
  private final WriteLines ordinary;
  private final WriteLines bulk;
  private final StorePace storePace;
  private boolean isAwaited = true;

  /**
   * @param wake called for the first write, and for the first after each {@link #awaitWrite}
   */
  WriteAdmission(WriteLimits limits, Clock clock, Runnable wake) {
    this.clock = clock;
    this.wake = wake;
    this.storePace = new StorePace(clock.nanos());
    this.ordinary = new WriteLines(limits.waitingWork(), ORDINARY_WAIT_NANOS, clock.nanos());
    this.bulk = new WriteLines(limits.waitingWork(), BULK_WAIT_NANOS, clock.nanos());
  }

  /** Returns false if the write must be refused. */
  boolean offer(PendingWrite attempt) {
    Request request = attempt.request();
    Object caller = callerOf(request.getCallerKeyId(), request.getWriteId().getSession());
    long now = clock.nanos();
    boolean wasAwaited;
    synchronized (this) {
      WriteLines lines = attempt.isBulk() ? bulk : ordinary;
      if (attempt.isExempt()) {
        exempt.add(attempt);
      } else if (lines.hasRoomFor(caller, now)) {
        lines.add(caller, attempt, now);
      } else {
        isCrowded = true;
        return false;
      }
      wasAwaited = isAwaited;
      isAwaited = false;
    }
    if (wasAwaited) {
      wake.run();
    }
    return true;
  }

  /** Whether a write has been refused, and the next is likely to be. */
  boolean isCrowded() {
    return isCrowded;
  }

  synchronized boolean hasRoomFor(String keyId, long session, boolean isBulk) {
    return (isBulk ? bulk : ordinary).hasRoomFor(callerOf(keyId, session), clock.nanos());
  }

  /** Where there are no credentials, each client counts alone. */
  private static Object callerOf(String keyId, long session) {
    return keyId.isEmpty() ? session : keyId;
  }

  /** How much work the pipeline may be behind by, and still take more. */
  synchronized long pipelineLimit() {
    return Math.max(MIN_PIPELINE_WORK, ordinary.workIn(PIPELINE_NANOS));
  }

  /**
   * Takes the exempt writes, and if the pipeline and the store can take them, the next ordinary
   * ones.
   *
   * @param storeBacklog from 0 to 1
   */
  synchronized Part takePart(boolean hasRoom, double storeBacklog, long nowNanos) {
    List<PendingWrite> part = new ArrayList<>(exempt);
    exempt.clear();
    long work = 0;
    if (storePace.isDue(storeBacklog, ordinary.perSecond(), nowNanos)) {
      while (hasRoom && work < WORK_PER_PART && !ordinary.isEmpty()) {
        part.add(ordinary.take());
        work += part.getLast().work();
      }
      storePace.onTaken(work, nowNanos);
    } else if (!ordinary.isEmpty()) {
      storePace.onHeld(nowNanos);
    }
    ordinary.sample(nowNanos);
    bulk.sample(nowNanos);
    waitNanos = ordinary.waitNanos(nowNanos);
    isCrowded = isCrowded && (ordinary.isCrowded(nowNanos) || bulk.isCrowded(nowNanos));
    return new Part(part, work >= WORK_PER_PART);
  }

  synchronized @Nullable PendingWrite takeBulk() {
    return bulk.isEmpty() ? null : bulk.take();
  }

  synchronized List<PendingWrite> takeAll() {
    List<PendingWrite> all = new ArrayList<>(exempt);
    exempt.clear();
    for (WriteLines lines : List.of(ordinary, bulk)) {
      while (!lines.isEmpty()) {
        all.add(lines.take());
      }
    }
    waitNanos = 0;
    isCrowded = false;
    return all;
  }

  /** Asks to be woken by the next write, or returns false if any but a bulk one is here already. */
  synchronized boolean awaitWrite() {
    isAwaited = exempt.isEmpty() && ordinary.isEmpty();
    return isAwaited;
  }

  synchronized boolean hasBulk() {
    return !bulk.isEmpty();
  }

  synchronized boolean isEmpty() {
    return exempt.isEmpty() && ordinary.isEmpty() && bulk.isEmpty();
  }

  /** How long the ordinary write that the last part left first in line had waited, or 0. */
  long waitNanos() {
    return waitNanos;
  }
}
