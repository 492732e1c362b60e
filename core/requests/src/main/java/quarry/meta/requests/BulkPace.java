package quarry.meta.requests;

import java.util.concurrent.TimeUnit;

/**
 * Lets large batches into the pipeline at an even pace. Default reads wait until their listener has
 * applied everything, and a listener has less CPU to spare than a voter. The pace does not depend
 * on any listener, so none can hold up writes. It does fall as the leader gets behind, with its
 * store or with ordinary writes. Not thread-safe.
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

  void onSingleWrite(long nowNanos) {
    if (nowNanos - countedSinceNanos > SECOND_NANOS) {
      countedSinceNanos = nowNanos;
      counted = 0;
    }
    if (++counted >= BUSY_WRITES) {
      sharedUntilNanos = nowNanos + 2 * SECOND_NANOS;
    }
  }

  /** Takes how far the leader is behind, from 0 to 1. */
  void onBacklog(double share) {
    backlog = share;
  }

  /** Whether a batch may go in now. */
  boolean isDue(long nowNanos) {
    return isWaitingForTime(nowNanos) && nowNanos - nextNanos >= 0;
  }

  /** A batch has gone in. Call {@link #onAnswered} for it later. */
  void onTaken(int keys, long nowNanos) {
    keysInFlight += keys;
    long lateNanos = Math.min(nowNanos - nextNanos, CATCH_UP_NANOS);
    nextNanos = nowNanos - lateNanos + keys * SECOND_NANOS / keysPerSecond(nowNanos);
  }

  void onAnswered(int keys) {
    keysInFlight -= keys;
  }

  /** Returns when the next batch is due, or a default if that depends on an answer. */
  long deadlineOr(long nowNanos, long otherwise) {
    return isWaitingForTime(nowNanos) ? nextNanos : otherwise;
  }

  private boolean isWaitingForTime(long nowNanos) {
    return keysInFlight < pace(nowNanos).keysInFlight;
  }

  private long keysPerSecond(long nowNanos) {
    return Math.max(MIN_KEYS_PER_SECOND, (long) (pace(nowNanos).keysPerSecond * (1 - backlog)));
  }

  private Pace pace(long nowNanos) {
    return nowNanos - sharedUntilNanos < 0 ? SHARED : ALONE;
  }
}
