package quarry.meta.server.request;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs tasks of which most take microseconds, and any may wait for the disk. Waking a thread costs
 * more than a short task, so a thread that is awake takes task after task. But while any task is
 * queued, one more thread is on its way, so none waits behind a slow one.
 */
final class ReaderPool implements Executor, AutoCloseable {
  /** A thread is woken for each so many queued tasks, lest a burst wait for wake-ups in a row. */
  private static final int TASKS_PER_WAKE_UP = 8;

  private final int maxThreads;

  /** Reuses the thread that went idle last, so that few are used while reads are fast. */
  private final ExecutorService threads;

  // Guarded by this.
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private int waking;
  private int working;

  ReaderPool(String name, int maxThreads) {
    this.maxThreads = maxThreads;
    this.threads =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            new DefaultThreadFactory(name, true),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  /** The task must not throw. */
  @Override
  public void execute(Runnable task) {
    boolean wake;
    synchronized (this) {
      tasks.add(task);
      wake = claimWakeUp();
    }
    if (wake) {
      threads.execute(this::work);
    }
  }

  /** Drops the tasks that have not started, and all later ones. */
  @Override
  public void close() {
    threads.shutdownNow();
  }

  private void work() {
    synchronized (this) {
      waking--;
      working++;
    }
    for (Runnable task = next(); task != null && !threads.isShutdown(); task = next()) {
      task.run();
    }
  }

  private @Nullable Runnable next() {
    Runnable task;
    boolean wake;
    synchronized (this) {
      task = tasks.poll();
      working -= task == null ? 1 : 0;
      wake = claimWakeUp();
    }
    if (wake) {
      threads.execute(this::work);
    }
    return task;
  }

  private boolean claimWakeUp() {
    boolean wake = waking * TASKS_PER_WAKE_UP < tasks.size() && waking + working < maxThreads;
    waking += wake ? 1 : 0;
    return wake;
  }
}
