package quarry.meta.requests;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.write.PendingWrite;

/**
 * Holds large batches back at the leader, and lets them in at an even pace. Default reads wait
 * until their listener has applied everything, and a listener has less CPU to spare than a voter.
 * The pace does not depend on any listener, so none can hold up writes. It does fall as the
 * leader's own store gets behind, which keys in no order make it do. Not thread-safe.
 */
final class BulkPace {
  /**
   * How fast keys go in.
   *
   * @param keysInFlight no batch goes in while this many keys are unanswered, so that the threads
   *     which read old records have time for other writes
   */
  record Pace(long keysPerSecond, int keysInFlight) {}

  /** A two-core listener keeps up with this, and 50 million keys take 200 s. */
  static final Pace ALONE = new Pace(250_000, 32_000);

  /** Costs a listener about a third of a core. */
  static final Pace SHARED = new Pace(100_000, 4_000);

  /** At a full backlog. Less than ordinary writes bring, and enough that no batch times out. */
  static final long MIN_KEYS_PER_SECOND = 10_000;

  /** This many single writes in a second show that jobs are running. */
  static final int BUSY_WRITES = 100;

  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Time that a late poll has lost is made up, as far as this. */
  private static final long CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

  private final Deque<PendingWrite> held = new ArrayDeque<>();
  private int keysInFlight;
  private long nextNanos;
  private long sharedUntilNanos;
  private long countedSinceNanos;
  private int counted;
  private double backlog;

  BulkPace(long nowNanos) {
    nextNanos = nowNanos;
    sharedUntilNanos = nowNanos;
    countedSinceNanos = nowNanos;
  }

  void add(PendingWrite batch) {
    held.add(batch);
  }

  void onSingleWrite(long nowNanos) {
    if (nowNanos - countedSinceNanos > SECOND_NANOS) {
      countedSinceNanos = nowNanos;
      counted = 0;
    }
    if (++counted >= BUSY_WRITES) {
      sharedUntilNanos = nowNanos + 2 * SECOND_NANOS;
    }
  }

  /** Takes the store's backlog, from 0 to 1. */
  void onBacklog(double share) {
    backlog = share;
  }

  /** Returns a batch that may go in now, if there is one. Call {@link #onAnswered} for it later. */
  @Nullable PendingWrite take(long nowNanos) {
    if (!isWaitingForTime(nowNanos) || nowNanos - nextNanos < 0) {
      return null;
    }
    PendingWrite next = held.remove();
    keysInFlight += next.weight();
    long lateNanos = Math.min(nowNanos - nextNanos, CATCH_UP_NANOS);
    nextNanos = nowNanos - lateNanos + next.weight() * SECOND_NANOS / keysPerSecond(nowNanos);
    return next;
  }

  void onAnswered(int keys) {
    keysInFlight -= keys;
  }

  /** Returns when to call {@link #take} again even if nothing has happened, or else a default. */
  long deadlineOr(long nowNanos, long otherwise) {
    return isWaitingForTime(nowNanos) ? nextNanos : otherwise;
  }

  /** Removes every batch that is held. */
  void drain(Consumer<PendingWrite> to) {
    while (!held.isEmpty()) {
      to.accept(held.remove());
    }
  }

  private boolean isWaitingForTime(long nowNanos) {
    return !held.isEmpty() && keysInFlight < pace(nowNanos).keysInFlight;
  }

  private long keysPerSecond(long nowNanos) {
    return Math.max(MIN_KEYS_PER_SECOND, (long) (pace(nowNanos).keysPerSecond * (1 - backlog)));
  }

  private Pace pace(long nowNanos) {
    return nowNanos - sharedUntilNanos < 0 ? SHARED : ALONE;
  }
}
