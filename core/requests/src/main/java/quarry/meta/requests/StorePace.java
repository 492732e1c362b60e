package quarry.meta.requests;

import java.util.concurrent.TimeUnit;

/**
 * Keeps a leader that has more writes than it can do from starving its own store. The store's
 * threads get only the processor time that writes leave, and if they get none, the apply step
 * stalls for seconds. So while the store is far behind, ordinary writes get only a share of the
 * leader's peak. A load below that share is never slowed. Not thread-safe.
 */
final class StorePace {
  /** Bulk writes slow down from 0, and the apply step from about here. */
  private static final double FROM_BACKLOG = 0.4;

  private static final double SHARE_AT_FULL_BACKLOG = 0.4;

  private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A stall must not pass for the peak, so the peak falls by at most this share in a second. */
  private static final double FALL = 0.3;

  /** The peak cannot be seen while writes are held back, and may have risen by this in a second. */
  private static final double RISE = 0.05;

  /** Time that a late poll has lost is made up, as far as this. */
  private static final long CATCH_UP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private double peakPerSecond;
  private double share = 1;
  private long lookedNanos;
  private long nextNanos;

  /** Until then, the measured rate shows this pace and not the peak. */
  private long heldUntilNanos;

  StorePace(long nowNanos) {
    lookedNanos = nowNanos;
    nextNanos = nowNanos;
    heldUntilNanos = nowNanos;
  }

  /**
   * Whether ordinary writes may go in now.
   *
   * @param backlog the store's, from 0 to 1
   * @param perSecond the work that the leader does while writes wait
   */
  boolean isDue(double backlog, double perSecond, long nowNanos) {
    double seconds = Math.min(1, (double) (nowNanos - lookedNanos) / SECOND_NANOS);
    lookedNanos = nowNanos;
    if (nowNanos - heldUntilNanos >= 0) {
      peakPerSecond = Math.max(perSecond, peakPerSecond * (1 - FALL * seconds));
    } else if (backlog < 1) {
      peakPerSecond *= 1 + RISE * seconds;
    }
    double excess = Math.max(0, backlog - FROM_BACKLOG) / (1 - FROM_BACKLOG);
    share = 1 - excess * (1 - SHARE_AT_FULL_BACKLOG);
    return share == 1 || nowNanos - nextNanos >= 0;
  }

  /** Writes have been left waiting, because they were not due. */
  void onHeld(long nowNanos) {
    heldUntilNanos = nowNanos + SECOND_NANOS / 2;
  }

  void onTaken(long work, long nowNanos) {
    double perSecond = Math.max(BulkPace.MIN_KEYS_PER_SECOND, share * peakPerSecond);
    long lateNanos = share == 1 ? CATCH_UP_NANOS : Math.min(nowNanos - nextNanos, CATCH_UP_NANOS);
    nextNanos = nowNanos - lateNanos + (long) (work * SECOND_NANOS / perSecond);
  }
}
