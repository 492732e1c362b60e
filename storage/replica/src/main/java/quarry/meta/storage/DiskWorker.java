package quarry.meta.storage;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A thread that runs disk jobs in order. The first failure is reported, and no later job runs: what
 * follows a failed write or sync must never look as if it had succeeded. Callers bound the queue.
 */
public final class DiskWorker implements AutoCloseable {
  /** Work that may block. */
  public interface Job {
    void run() throws IOException;
  }

  private final Disk disk;
  private final ExecutorService thread;
  private final Consumer<Throwable> onFailure;
  private volatile @Nullable Throwable failure;

  /** No job begins once the disk's folder is not in its place. */
  public DiskWorker(String name, Disk disk, Consumer<Throwable> onFailure) {
    this.disk = disk;
    this.thread =
        Executors.newSingleThreadExecutor(Thread.ofPlatform().name(name).daemon().factory());
    this.onFailure = onFailure;
  }

  /** Queues a job from any thread. Returns false, and drops it, if the worker has been closed. */
  public boolean submit(Job job) {
    try {
      thread.execute(() -> run(job));
      return true;
    } catch (RejectedExecutionException closed) {
      return false;
    }
  }

  /**
   * Waits for the jobs queued so far, and throws if any failed. Not for the worker's own thread.
   */
  public void await() throws IOException {
    CompletableFuture.runAsync(() -> {}, thread).join();
    Throwable cause = failure;
    if (cause != null) {
      throw new IOException("an earlier job failed", cause);
    }
  }

  private void run(Job job) {
    if (failure != null) {
      return;
    }
    try {
      disk.requireInPlace();
      job.run();
    } catch (IOException | RuntimeException | Error e) {
      failure = e;
      onFailure.accept(e);
    }
  }

  /** Finishes the queued jobs. */
  @Override
  public void close() {
    thread.close();
  }
}
