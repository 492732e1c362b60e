package peers.harness;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;

/**
 * One stream of requests. With a rate it is open-loop: latency counts from when a request was due,
 * however late it was sent. With rate 0 it keeps the window full, to find the peak.
 */
final class Load {
  interface Operation {
    void send(long n, Peer.Reply reply);
  }

  /** Paced requests leave in one burst per tick; the wait for the tick counts as latency. */
  private static final long TICK_NANOS = 1_000_000;

  private static final long DRAIN_NANOS = 5_000_000_000L;
  private static final long MAX_MICROS = 600_000_000L;

  final Histogram micros = new AtomicHistogram(MAX_MICROS, 2);
  private final AtomicLong answered = new AtomicLong();
  private final AtomicLong lastOk = new AtomicLong();
  private final AtomicLong longestGap = new AtomicLong();
  private final LongAdder okInTime = new LongAdder();
  private final Thread thread;
  private final double seconds;
  private final long start = System.nanoTime();
  private final long end;
  private long sent;

  Load(Operation operation, double rate, int window, double seconds, long limit) {
    this.seconds = seconds;
    end = start + (long) (seconds * 1e9);
    lastOk.set(start);
    thread = Cluster.daemon(() -> run(operation, rate, window, limit));
  }

  Load(Operation operation, double rate, int window, double seconds) {
    this(operation, rate, window, seconds, Long.MAX_VALUE);
  }

  private void run(Operation operation, double rate, int window, long limit) {
    for (long now; (now = System.nanoTime()) < end && sent < limit; ) {
      long due = rate == 0 ? now : start + (long) (sent * 1e9 / rate);
      if (due > now || sent - answered.get() >= window) {
        LockSupport.parkNanos(rate == 0 ? 100_000 : TICK_NANOS);
      } else {
        operation.send(sent++, (ok, value) -> record(ok, due));
      }
    }
    long giveUp = System.nanoTime() + DRAIN_NANOS;
    while (answered.get() < sent && System.nanoTime() < giveUp) LockSupport.parkNanos(1_000_000);
  }

  private void record(boolean ok, long due) {
    if (ok) {
      long now = System.nanoTime();
      micros.recordValue(Math.min((now - due) / 1000, MAX_MICROS));
      if (now <= end) okInTime.increment();
      long gap = now - lastOk.getAndSet(now);
      if (gap > longestGap.get()) longestGap.accumulateAndGet(gap, Math::max);
    }
    answered.incrementAndGet();
  }

  Load join() throws InterruptedException {
    thread.join();
    return this;
  }

  double perSecond() {
    return okInTime.sum() / seconds;
  }

  /** Requests that were refused or never answered. */
  long failed() {
    return sent - micros.getTotalCount();
  }

  /** The longest time without a successful answer. */
  double gapSeconds() {
    return Math.max(longestGap.get(), end - lastOk.get()) / 1e9;
  }
}
