package quarry.meta.client.routing;

/** A pause that doubles with each failure after it has passed, and ends with a success. */
final class Backoff {
  private final long firstNanos;
  private final long maxNanos;
  private long pauseNanos;
  private long until;

  Backoff(long firstNanos, long maxNanos) {
    this.firstNanos = firstNanos;
    this.maxNanos = maxNanos;
  }

  /** Failures during a pause come from requests sent before it, so they do not lengthen it. */
  void fail(long now) {
    if (!isPausing(now)) {
      pauseNanos = Math.min(maxNanos, Math.max(firstNanos, pauseNanos * 2));
      until = now + pauseNanos;
    }
  }

  void succeed() {
    pauseNanos = 0;
  }

  boolean isPausing(long now) {
    return pauseNanos > 0 && now - until < 0;
  }

  /** Whether the latest news was a failure. */
  boolean isFailing() {
    return pauseNanos > 0;
  }
}
