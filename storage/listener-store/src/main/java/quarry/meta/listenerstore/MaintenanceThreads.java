package quarry.meta.listenerstore;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Does all of a store's background work, on as many cores as its {@link RunStore#debt} calls for.
 *
 * <p>The node gives {@code merge} threads a low priority, so they take only what reads leave. A
 * thread cannot raise its priority again, so each has an {@code urgent-merge} twin, which takes its
 * place while the store {@link RunStore#isAwaited}. See journal/following-the-log.md.
 */
public final class MaintenanceThreads implements AutoCloseable {
  static final int MAX_WORKERS = 5;

  /** A run takes some 20 MiB of heap for its hashes, and a tenth of the heap at worst. */
  private static final long HEAP_BYTES_PER_FURTHER_WORKER = 224 << 20;

  /** The cores that work with no debt. Each buffer of debt adds one. */
  private static final double MIN_CORES = 0.25;

  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Between a worker's looks for a merge that the others' merges leave free. */
  private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** A longer step has waited for the disk or a core, which was rest enough. */
  private static final long MAX_STEP_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final RunStore store;
  private final Consumer<Throwable> onFailure;
  private final List<Worker> workers;
  private volatile boolean closed;

  public MaintenanceThreads(RunStore store, Consumer<Throwable> onFailure) {
    this(store, workersThatFit(), onFailure);
  }

  MaintenanceThreads(RunStore store, int count, Consumer<Throwable> onFailure) {
    this.store = store;
    this.onFailure = onFailure;
    this.workers =
        IntStream.range(0, count)
            .boxed()
            .flatMap(number -> Stream.of(new Worker(number, false), new Worker(number, true)))
            .toList();
    store.setWorkers(count);
    store.leaveWorkTo(this::wake);
    workers.forEach(worker -> worker.thread.start());
    repeating("preload", this::preload).start();
  }

  private static int workersThatFit() {
    Runtime runtime = Runtime.getRuntime();
    long fit = 1 + runtime.maxMemory() / HEAP_BYTES_PER_FURTHER_WORKER;
    return Math.clamp(Math.min(runtime.availableProcessors(), fit), 1, MAX_WORKERS);
  }

  /** Returns how much of its time a worker should work. An urgent one never rests. */
  static double shareOf(int worker, double debt, boolean isUrgent) {
    double share = Math.clamp(MIN_CORES + debt - worker, 0, 1);
    return isUrgent ? Math.ceil(share) : share;
  }

  private Thread repeating(String name, Runnable step) {
    Runnable loop =
        () -> {
          try {
            while (!closed) {
              step.run();
            }
          } catch (RuntimeException | Error e) {
            if (!closed) {
              onFailure.accept(e);
            }
          }
        };
    return Thread.ofPlatform().name(name).daemon().unstarted(loop);
  }

  /** Never at leisure: each page that reads miss costs ten times more. */
  private void preload() {
    if (!store.preload()) {
      LockSupport.parkNanos(IDLE_NANOS);
    }
  }

  private void wake() {
    for (Worker worker : workers) {
      if (worker.isIdle && worker.share() > 0) {
        LockSupport.unpark(worker.thread);
      }
    }
  }

  /** Asks them to stop. Closing the store waits for the steps in progress. */
  @Override
  public void close() {
    closed = true;
    store.leaveWorkTo(null);
  }

  private final class Worker {
    final int number;
    final boolean isUrgent;
    final Thread thread;
    volatile boolean isIdle;

    Worker(int number, boolean isUrgent) {
      this.number = number;
      this.isUrgent = isUrgent;
      this.thread = repeating(isUrgent ? "urgent-merge" : "merge", this::step);
    }

    double share() {
      return store.isAwaited() == isUrgent ? shareOf(number, store.debt(), isUrgent) : 0;
    }

    void step() {
      double share = share();
      long start = System.nanoTime();
      if (share > 0 && store.maintain(number)) {
        long worked = Math.min(System.nanoTime() - start, MAX_STEP_NANOS);
        wake();
        LockSupport.parkNanos(Math.min((long) (worked * (1 / share - 1)), IDLE_NANOS));
      } else if (share > 0 && (isUrgent || store.debt() > 0)) {
        wake();
        LockSupport.parkNanos(RETRY_NANOS);
      } else {
        isIdle = true;
        LockSupport.parkNanos(IDLE_NANOS);
        isIdle = false;
      }
    }
  }
}
