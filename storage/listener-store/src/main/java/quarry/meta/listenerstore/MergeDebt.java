package quarry.meta.listenerstore;

import java.util.concurrent.TimeUnit;

/**
 * The time that merges are owed. While there is work, they are due a share of a core. They may fall
 * behind by a few seconds of that share, so they wait out a burst of reads but not a surge.
 * Thread-safe.
 */
final class MergeDebt {
  /** What 20,000 writes a second need at two billion keys. Beyond it, flushes become urgent. */
  private static final double SHARE = 0.15;

  private static final long OVERDUE_NANOS = (long) (SHARE * TimeUnit.SECONDS.toNanos(3));

  /** More is forgiven, or a process that was paused would then merge without rest. */
  private static final long MAX_NANOS = OVERDUE_NANOS + TimeUnit.MILLISECONDS.toNanos(10);

  private long nanos;
  private long countedAt;
  private boolean hasWork;

  /** Notes a step of so many nanoseconds, or that there was nothing to do. */
  synchronized void onStep(boolean worked, long workedNanos, long now) {
    count(now);
    hasWork = worked;
    nanos = worked ? Math.max(0, nanos - workedNanos) : 0;
  }

  /** Returns how long a merge may still wait; 0 or less if it is overdue. */
  synchronized long nanosLeft(long now) {
    count(now);
    return (long) ((OVERDUE_NANOS - nanos) / SHARE);
  }

  private void count(long now) {
    if (hasWork) {
      nanos = Math.min(MAX_NANOS, nanos + (long) (SHARE * (now - countedAt)));
    }
    countedAt = now;
  }
}
