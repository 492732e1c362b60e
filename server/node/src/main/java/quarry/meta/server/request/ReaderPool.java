package quarry.meta.server.request;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks that take microseconds if their rows are in memory, and far longer if not. Waking a
 * thread costs more than a short task, so it uses as few as will finish the queue in a millisecond,
 * going by recent tasks. A timer adds more if tasks are left waiting, as behind a stalled read. The
 * alternatives are in journal/slow-reads.md.
 */
final class ReaderPool implements Executor, AutoCloseable {
  /** Half of the time for which a busy leader gathers writes, and decides none anyway. */
  private static final long TARGET_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** The mean covers about this many tasks. */
  private static final int MEAN_TASKS = 32;

  private record Task(Runnable work, long queuedNanos) {}

  private final int maxThreads;

  /** Reuses the thread that went idle last, so that few are used while reads are fast. */
  private final ExecutorService threads;

  private final ScheduledExecutorService timer;

  // Guarded by this.
  private final Queue<Task> tasks = new ArrayDeque<>();
  private int running;
  private int awake;
  private long meanNanos = TARGET_NANOS / 8;
  private boolean isTimerSet;

  ReaderPool(String name, int maxThreads) {
    this.maxThreads = maxThreads;
    DefaultThreadFactory factory = new DefaultThreadFactory(name, true);
    ThreadPoolExecutor.DiscardPolicy onceClosed = new ThreadPoolExecutor.DiscardPolicy();
    this.threads =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            factory,
            onceClosed);
    this.timer = new ScheduledThreadPoolExecutor(1, factory, onceClosed);
  }

  /** The task must not throw. */
  @Override
  public void execute(Runnable task) {
    int more;
    synchronized (this) {
      tasks.add(new Task(task, System.nanoTime()));
      more = claim(threadsFor(tasks.size() + running) - awake);
      setTimer();
    }
    wake(more);
  }

  /** Drops the tasks that have not started, and all later ones. */
  @Override
  public void close() {
    timer.shutdownNow();
    threads.shutdownNow();
  }

  private void work() {
    Task task;
    synchronized (this) {
      task = take();
    }
    while (task != null && !threads.isShutdown()) {
      long start = System.nanoTime();
      task.work.run();
      // One stalled read says nothing about the next.
      long nanos = Math.min(System.nanoTime() - start, 2 * TARGET_NANOS);
      synchronized (this) {
        meanNanos += (nanos - meanNanos) / MEAN_TASKS;
        running--;
        task = take();
      }
    }
  }

  private @Nullable Task take() {
    Task task = tasks.poll();
    if (task == null) {
      awake--;
    } else {
      running++;
    }
    return task;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // It is never cancelled, and cannot fail.
  private void setTimer() {
    if (!isTimerSet && !tasks.isEmpty()) {
      isTimerSet = true;
      timer.schedule(this::onTimer, TARGET_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  private void onTimer() {
    int more;
    synchronized (this) {
      Task oldest = tasks.peek();
      boolean isLate = oldest != null && System.nanoTime() - oldest.queuedNanos >= TARGET_NANOS;
      // Those that are running may never come back for more.
      more = isLate ? claim(threadsFor(tasks.size()) - (awake - running)) : 0;
      isTimerSet = false;
      setTimer();
    }
    wake(more);
  }

  private int threadsFor(int count) {
    return Math.clamp(Math.ceilDiv(count * meanNanos, TARGET_NANOS), 1, count);
  }

  private int claim(int wanted) {
    int more = Math.clamp(wanted, 0, maxThreads - awake);
    awake += more;
    return more;
  }

  private void wake(int count) {
    for (int i = 0; i < count; i++) {
      threads.execute(this::work);
    }
  }
}
