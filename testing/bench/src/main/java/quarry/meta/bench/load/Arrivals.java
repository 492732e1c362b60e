package quarry.meta.bench.load;

import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;

/**
 * One open-loop Poisson stream, run by one thread. It never waits for an answer, and tells each
 * request when it was due, so a late start counts as latency. Returns how many it started.
 */
final class Arrivals implements Callable<Long> {
  /** A sleep costs a system call, so requests that are due close together leave together. */
  private static final int REQUESTS_PER_SLEEP = 32;

  // The time that a request spends waiting for a sleep to end counts as its latency.
  private static final long MIN_SHORTEST_SLEEP_NANOS = 200_000;
  private static final long MAX_SHORTEST_SLEEP_NANOS = 1_000_000;

  private final Schedule schedule;
  private final Schedule.Curve curve;
  private final double perSecond;
  private final SplittableRandom random;
  private final LongConsumer send;
  private final long shortestSleepNanos;
  private long due;
  private long started;

  /** Lone callers do not wait for each other, so their stream may not gather requests. */
  Arrivals(
      Schedule schedule,
      Schedule.Curve curve,
      double perSecond,
      SplittableRandom random,
      boolean mayGather,
      LongConsumer send) {
    this.schedule = schedule;
    this.curve = curve;
    this.perSecond = perSecond;
    this.random = random;
    this.send = send;
    this.shortestSleepNanos =
        !mayGather
            ? 0
            : Math.clamp(
                (long) (REQUESTS_PER_SLEEP * Schedule.SECOND_NANOS / perSecond),
                MIN_SHORTEST_SLEEP_NANOS,
                MAX_SHORTEST_SLEEP_NANOS);
  }

  /**
   * Leaves all work to other methods. When one thread makes the JVM discard this loop's compiled
   * code, the others stay in it for good, and whatever it calls directly may stay interpreted.
   */
  @Override
  public Long call() {
    due = after(schedule.beginNanos());
    while (due - schedule.endNanos() < 0) {
      sleepAndSend();
    }
    return started;
  }

  private void sleepAndSend() {
    long now = System.nanoTime();
    if (due - now > 0) {
      LockSupport.parkNanos(Math.max(due - now, shortestSleepNanos));
      now = System.nanoTime();
    }
    sendDueBy(now - schedule.endNanos() < 0 ? now : schedule.endNanos() - 1);
  }

  private void sendDueBy(long nanos) {
    long next = due;
    long sent = 0;
    for (; next - nanos <= 0; next = after(next)) {
      send.accept(next);
      sent++;
    }
    due = next;
    started += sent;
  }

  /** Draws at the top rate and thins, so a slow stream still follows changes in the rate. */
  private long after(long previous) {
    long next = previous;
    do {
      next +=
          Math.round(random.nextExponential() * Schedule.SECOND_NANOS / (curve.top() * perSecond));
    } while (curve.top() * random.nextDouble() >= curve.factor().applyAsDouble(next));
    return next;
  }
}
