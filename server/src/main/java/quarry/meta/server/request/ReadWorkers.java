package quarry.meta.server.request;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that may wait for the disk. Each size of read has its own, so that a stat never
 * queues behind a list, nor a list behind a scan. A full queue rejects the task.
 */
public final class ReadWorkers implements AutoCloseable {
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  /** A read that misses memory leaves its core idle, and a disk is fastest with many at once. */
  private final ThreadPoolExecutor stats =
      pool("read-stat", Math.clamp(8L * CORES, 8, 64), 4096, 4);

  private final ThreadPoolExecutor lists =
      pool("read-list", Math.clamp(6L * CORES, 6, 48), 4096, 3);

  /** Mirrors and exports get at most half of the cores. */
  private final ExecutorService scans = pool("scan", Math.clamp(CORES / 2, 1, 8), 256, 2);

  /** Apart from scans, so that one mirror's rebuild does not hold up another's tail. */
  private final ExecutorService changes = pool("changes", Math.clamp(CORES / 2, 1, 4), 1024, 4);

  /** Whether more stats or lists are waiting than their threads could start. Any thread may ask. */
  boolean isBehind() {
    return isBehind(stats) || isBehind(lists);
  }

  /** A shorter queue means little, since every task lies there until an idle thread has woken. */
  private static boolean isBehind(ThreadPoolExecutor pool) {
    return pool.getQueue().size() > pool.getCorePoolSize();
  }

  Executor stats() {
    return stats;
  }

  Executor lists() {
    return lists;
  }

  Executor scans() {
    return scans;
  }

  public Executor changes() {
    return changes;
  }

  @Override
  public void close() {
    stats.shutdownNow();
    lists.shutdownNow();
    scans.shutdownNow();
    changes.shutdownNow();
  }

  private static ThreadPoolExecutor pool(String name, int threads, int queued, int priority) {
    return new ThreadPoolExecutor(
        threads,
        threads,
        0,
        TimeUnit.SECONDS,
        new ArrayBlockingQueue<>(queued),
        new DefaultThreadFactory(name, true, priority));
  }
}
