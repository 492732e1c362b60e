package quarry.meta.requests;

import java.util.concurrent.TimeUnit;

/**
 * How fast a voter answers stats and lists. There is no limit until its entries take much longer to
 * be applied than they did without reads. The rate then falls until they are quick again. See
 * journal/many-clients.md. Thread-safe.
 */
public final class ReadAllowance {
  /** In stats a second. So light a load is no cause of slow commits. */
  public static final int MIN_RATE = 5000;

  static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /**
   * Commits count as harmed above twice their usual time plus this. Reads that are held back pile
   * up in their clients and then fail, so writes must first be losing as much as a read may wait.
   */
  private static final long SLACK_NANOS = LoadShedder.MAX_WAIT_NANOS;

  private static final long FIRST_USUAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Time that was not used is made up, as far as this. */
  private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** One slow sync or collection says nothing about reads. */
  private static final int SLOW_PERIODS = 2;

  private static final double FALL = 0.7;
  private static final double RISE = 1.1;
  private static final double NO_LIMIT = Double.POSITIVE_INFINITY;

  private final int minRate;

  // Guarded by this.
  private double rate = NO_LIMIT;
  private long freeAt;
  private long admittedWork;

  // Used only on the core thread.
  private long periodAt;
  private long timedIndex;
  private long timedAt;
  private long sumNanos;
  private int samples;
  private long usualNanos = FIRST_USUAL_NANOS;
  private int slowPeriods;

  public ReadAllowance(int minRate, long nowNanos) {
    this.minRate = minRate;
    this.periodAt = nowNanos;
  }

  /** Times one entry at a time. Called on the core thread after each poll. */
  public void observe(long lastIndex, long appliedIndex, long now) {
    if (timedIndex != 0 && (appliedIndex >= timedIndex || lastIndex < timedIndex)) {
      sumNanos += now - timedAt;
      samples++;
      timedIndex = 0;
    }
    if (timedIndex == 0 && lastIndex > appliedIndex) {
      timedIndex = lastIndex;
      timedAt = now;
    }
    if (now - periodAt >= PERIOD_NANOS) {
      endPeriod(samples > 0 ? sumNanos / samples : timedIndex != 0 ? now - timedAt : 0, now);
      periodAt = now;
      sumNanos = 0;
      samples = 0;
    }
  }

  /** Books a read's work, and returns how long it must wait; or -1 if that would be too long. */
  synchronized long book(int work, long maxWaitNanos, long now) {
    freeAt = rate == NO_LIMIT ? now : freeAt;
    long waitNanos = Math.max(0, freeAt - now);
    if (waitNanos > maxWaitNanos) {
      return -1;
    }
    admittedWork += work;
    freeAt = now + Math.max(freeAt - now, -BURST_NANOS) + (long) (work * 1e9 / rate);
    return waitNanos;
  }

  private synchronized void endPeriod(long commitNanos, long now) {
    double served = Math.min(rate, admittedWork * 1e9 / (now - periodAt));
    admittedWork = 0;
    boolean isSlow = commitNanos > 2 * usualNanos + SLACK_NANOS;
    if (commitNanos > 0 && (served <= minRate || commitNanos < usualNanos)) {
      // Capped, so that an election does not become the measure.
      usualNanos += (Math.min(commitNanos, 3 * usualNanos) - usualNanos) / 16;
    }
    slowPeriods = isSlow ? slowPeriods + 1 : 0;
    if (slowPeriods >= SLOW_PERIODS && served > minRate) {
      rate = Math.max(minRate, served * FALL);
    } else if (!isSlow) {
      rate = rate > 4 * Math.max(served, minRate) ? NO_LIMIT : rate * RISE;
    }
  }
}
