package quarry.meta.archive;

import java.util.function.LongSupplier;

/** Says when to try again, and doubles the wait after each failure in a row. For one thread. */
final class Backoff {
  private final long firstMs;
  private final long longestMs;
  private final LongSupplier monotonicMs;
  private long waitMs;
  private long failedAtMs;

  Backoff(long firstMs, long longestMs, LongSupplier monotonicMs) {
    this.firstMs = firstMs;
    this.longestMs = longestMs;
    this.monotonicMs = monotonicMs;
  }

  boolean isDue() {
    return waitMs == 0 || monotonicMs.getAsLong() - failedAtMs >= waitMs;
  }

  void failed() {
    waitMs = Math.clamp(2 * waitMs, firstMs, longestMs);
    failedAtMs = monotonicMs.getAsLong();
  }

  void reset() {
    waitMs = 0;
  }
}
