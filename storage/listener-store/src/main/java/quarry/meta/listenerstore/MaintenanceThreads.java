package quarry.meta.listenerstore;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Does a store's background work, on one of two threads. The node gives {@code merge} a low
 * priority, so a burst of reads can starve it, and a thread cannot raise its priority again. So
 * {@code urgent-merge} takes over whenever waiting would cost reads more than the work does, and
 * pays any {@link MergeDebt} that is overdue. Where there are cores to spare, helpers merge other
 * key ranges while those two fall behind. See journal/merging-on-several-cores.md.
 */
public final class MaintenanceThreads implements AutoCloseable {
  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long IDLE_NANOS_WHEN_BEHIND = TimeUnit.MILLISECONDS.toNanos(1);

  /** A helper's run takes some 20 MiB of heap for its hashes, and a tenth of the heap at worst. */
  private static final long HEAP_BYTES_PER_HELPER = 224 << 20;

  /** The share of a core that it takes with a whole buffer's time left. */
  private static final double MIN_DUTY = 0.25;

  /** At this {@link RunStore#urgency} it stops resting. */
  private static final double FULL_DUTY_URGENCY = 0.75;

  /** A longer step has waited for the disk or a core, which was rest enough. */
  private static final long MAX_STEP_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  private final RunStore store;
  private final Consumer<Throwable> onFailure;
  private final int helpers;
  private final MergeDebt debt = new MergeDebt();
  private volatile boolean closed;

  public MaintenanceThreads(RunStore store, Consumer<Throwable> onFailure) {
    this(store, helpersThatFit(), onFailure);
  }

  MaintenanceThreads(RunStore store, int helpers, Consumer<Throwable> onFailure) {
    this.store = store;
    this.helpers = helpers;
    this.onFailure = onFailure;
    repeat("merge", this::stepAtLeisure);
    repeat("urgent-merge", this::stepIfUrgent);
    // With a low priority, a starved helper would hold up the flush that waits for its merge.
    IntStream.rangeClosed(1, helpers).forEach(helper -> repeat("urgent-merge", () -> help(helper)));
  }

  /** One core is for the first merge, and one for applying the log and answering reads. */
  private static int helpersThatFit() {
    Runtime runtime = Runtime.getRuntime();
    long fit =
        Math.min(runtime.availableProcessors() - 2, runtime.maxMemory() / HEAP_BYTES_PER_HELPER);
    return Math.clamp(fit, 0, RunStore.MAX_HELPERS);
  }

  private void repeat(String name, Runnable step) {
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
    Thread.ofPlatform().name(name).daemon().start(loop);
  }

  /**
   * Rests between steps: most while the write buffer is empty, and not at all once that is nearly
   * full. It stands aside for urgent work, which would otherwise wait for each of its slow steps.
   */
  private void stepAtLeisure() {
    long start = System.nanoTime();
    boolean worked = !store.isAwaited() && step();
    LockSupport.parkNanos(worked ? restAfter(System.nanoTime() - start) : idleNanos());
  }

  /**
   * Filling the pool after a start is urgent too: each page that reads miss costs ten times more.
   */
  private void stepIfUrgent() {
    long nanosLeft = debt.nanosLeft(System.nanoTime());
    boolean merged = (store.isAwaited() || nanosLeft <= 0) && step();
    if (!store.preload() && !merged) {
      LockSupport.parkNanos(Math.min(idleNanos(), nanosLeft));
    }
  }

  private void help(int helper) {
    if (!store.help(helper)) {
      LockSupport.parkNanos(idleNanos());
    }
  }

  private boolean isHelped() {
    return helpers > 0 && store.needsHelp();
  }

  private long idleNanos() {
    return isHelped() ? IDLE_NANOS_WHEN_BEHIND : IDLE_NANOS;
  }

  private boolean step() {
    long start = System.nanoTime();
    boolean worked = store.maintain();
    long now = System.nanoTime();
    debt.onStep(worked, Math.min(now - start, MAX_STEP_NANOS), now);
    return worked;
  }

  private long restAfter(long workedNanos) {
    double duty = MIN_DUTY + (1 - MIN_DUTY) * store.urgency() / FULL_DUTY_URGENCY;
    return isHelped() ? 0 : (long) (Math.min(workedNanos, MAX_STEP_NANOS) * (1 / duty - 1));
  }

  /** Asks them to stop. Closing the store waits for the step in progress. */
  @Override
  public void close() {
    closed = true;
  }
}
