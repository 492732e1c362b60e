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
  private static final long SHORTEST_SLEEP_NANOS = 1_000_000;

  private final Schedule schedule;
  private final Schedule.Curve curve;
  private final double perSecond;
  private final SplittableRandom random;
  private final LongConsumer send;

  Arrivals(
      Schedule schedule,
      Schedule.Curve curve,
      double perSecond,
      SplittableRandom random,
      LongConsumer send) {
    this.schedule = schedule;
    this.curve = curve;
    this.perSecond = perSecond;
    this.random = random;
    this.send = send;
  }

  @Override
  public Long call() {
    long started = 0;
    long now = System.nanoTime();
    for (long due = after(schedule.beginNanos()); due - schedule.endNanos() < 0; due = after(due)) {
      while (due - now > 0) {
        now = System.nanoTime();
        if (due - now > 0) {
          LockSupport.parkNanos(Math.max(due - now, SHORTEST_SLEEP_NANOS));
        }
      }
      send.accept(due);
      started++;
    }
    return started;
  }

  /** Draws at the top rate and thins, so a slow stream still follows changes in the rate. */
  private long after(long previous) {
    long due = previous;
    do {
      due +=
          Math.round(random.nextExponential() * Schedule.SECOND_NANOS / (curve.top() * perSecond));
    } while (curve.top() * random.nextDouble() >= curve.factor().applyAsDouble(due));
    return due;
  }
}
