package quarry.meta.server.admin;

import java.util.concurrent.TimeUnit;

/**
 * A listener whose parent has just restarted is in nobody's report until it has found another. So
 * the directory is believed only if it looks the same some seconds later. For one thread.
 */
final class SecondLook {
  private static final long SETTLE_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** An older look belongs to another attempt. */
  private static final long STALE_NANOS = TimeUnit.SECONDS.toNanos(30);

  private boolean hasLooked;
  private long firstNanos;

  /** Notes a look that found nothing amiss, and returns whether it confirms an earlier one. */
  boolean confirms(long nowNanos) {
    if (!hasLooked || nowNanos - firstNanos > STALE_NANOS) {
      hasLooked = true;
      firstNanos = nowNanos;
    }
    return nowNanos - firstNanos >= SETTLE_NANOS;
  }

  void forget() {
    hasLooked = false;
  }
}
