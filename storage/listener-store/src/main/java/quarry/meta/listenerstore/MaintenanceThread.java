package quarry.meta.listenerstore;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * Does a store's background work at an even pace. A read that wakes on this thread's core waits for
 * its step to end, so it rests between steps: most while the write buffer is empty, and not at all
 * once that is nearly full.
 */
public final class MaintenanceThread implements AutoCloseable {
  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** The share of a core that it takes with a whole buffer's time left. */
  private static final double MIN_DUTY = 0.25;

  /** At this {@link RunStore#urgency} it stops resting. */
  private static final double FULL_DUTY_URGENCY = 0.75;

  /** A longer step has waited for the disk or a core, which was rest enough. */
  private static final long MAX_STEP_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final RunStore store;
  private final Consumer<Throwable> onFailure;
  private final Thread thread = Thread.ofPlatform().name("merge").daemon().unstarted(this::run);
  private volatile boolean closed;

  public MaintenanceThread(RunStore store, Consumer<Throwable> onFailure) {
    this.store = store;
    this.onFailure = onFailure;
    thread.start();
    Thread.ofPlatform().name("preload").daemon().start(this::preload);
  }

  private void run() {
    try {
      while (!closed) {
        long start = System.nanoTime();
        boolean worked = store.maintain();
        LockSupport.parkNanos(worked ? restAfter(System.nanoTime() - start) : IDLE_NANOS);
      }
    } catch (RuntimeException | Error e) {
      onFailure.accept(e);
    }
  }

  /**
   * On a thread of ordinary priority, because reads that miss cost far more than this does: giving
   * way to them would only prolong an overload.
   */
  private void preload() {
    try {
      while (!closed && store.preload()) {}
    } catch (RuntimeException | Error e) {
      if (!closed) {
        onFailure.accept(e);
      }
    }
  }

  private long restAfter(long workedNanos) {
    double duty = MIN_DUTY + (1 - MIN_DUTY) * store.urgency() / FULL_DUTY_URGENCY;
    return (long) (Math.min(workedNanos, MAX_STEP_NANOS) * (1 / duty - 1));
  }

  /** Asks it to stop. Closing the store waits for the step in progress. */
  @Override
  public void close() {
    closed = true;
    LockSupport.unpark(thread);
  }
}
