package quarry.meta.client.routing;

import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * A pause that doubles with each failure after it has passed, and ends with a success. Up to a
 * quarter is added at random, so that clients which fail together drift apart.
 */
final class Backoff {
  /** A node that has not been tried for this long starts again from the shortest pause. */
  private static final long FORGET_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final long firstNanos;
  private final long maxNanos;
  private final RandomGenerator random;
  private long pauseNanos;
  private long until;

  Backoff(long firstNanos, long maxNanos, RandomGenerator random) {
    this.random = random;
    this.firstNanos = firstNanos;
    this.maxNanos = maxNanos;
  }

  static Backoff afterRefusals(RandomGenerator random) {
    return new Backoff(
        TimeUnit.MILLISECONDS.toNanos(2), TimeUnit.MILLISECONDS.toNanos(100), random);
  }

  void fail(long now) {
    fail(now, 0);
  }

  /** Failures during a pause come from requests sent before it, so they do not lengthen it. */
  void fail(long now, long atLeastNanos) {
    if (!isPausing(now)) {
      boolean isNewTrouble = pauseNanos == 0 || now - until > FORGET_NANOS;
      pauseNanos = isNewTrouble ? firstNanos : Math.min(maxNanos, pauseNanos * 2);
      pauseNanos = Math.max(pauseNanos, atLeastNanos);
      until = now + pauseNanos + random.nextLong(pauseNanos / 4);
    }
  }

  void succeed() {
    pauseNanos = 0;
  }

  void succeedUnlessPausing(long now) {
    pauseNanos = isPausing(now) ? pauseNanos : 0;
  }

  boolean isPausing(long now) {
    return pauseNanos > 0 && now - until < 0;
  }

  /** Whether the latest news was a failure. */
  boolean isFailing() {
    return pauseNanos > 0;
  }
}
