package quarry.meta.transfer;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/** Limits the requests to one store, both each second and at once. Thread-safe. */
public final class Throttle {
  /** How many requests may be under way. */
  public static final int CONNECTIONS = 256;

  private final Semaphore connections = new Semaphore(CONNECTIONS);
  private final AtomicLong nextNanos = new AtomicLong(System.nanoTime());
  private final long gapNanos;

  Throttle(int rate) {
    if (rate < 1) {
      throw new IllegalArgumentException("the rate must be at least 1");
    }
    this.gapNanos = TimeUnit.SECONDS.toNanos(1) / rate;
  }

  /** Time in which no request was sent earns no later burst. */
  <T> T send(Supplier<T> request) {
    connections.acquireUninterruptibly();
    try {
      long now = System.nanoTime();
      long turn =
          nextNanos.updateAndGet(next -> (next - now > 0 ? next : now) + gapNanos) - gapNanos;
      while (turn - System.nanoTime() > 0) {
        LockSupport.parkNanos(turn - System.nanoTime());
      }
      return request.get();
    } finally {
      connections.release();
    }
  }
}
