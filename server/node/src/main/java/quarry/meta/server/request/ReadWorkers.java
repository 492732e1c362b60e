package quarry.meta.server.request;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * The threads that may wait for the disk. Each size of read has its own, so that a stat never
 * queues behind a list, nor a list behind a scan. A full queue rejects the task.
 */
public final class ReadWorkers implements AutoCloseable {
  private static final int CORES = Runtime.getRuntime().availableProcessors();

  private final ExecutorService stats;
  private final ExecutorService lists;

  /** Scans, summaries and filtered listings get at most half of the cores. */
  private final ExecutorService scans =
      pool("scan", Math.clamp(CORES / 2, 1, 8), new LinkedBlockingQueue<>(), 2);

  // One credential gets at most half of a queue's places.
  private final FairWorkers statTurns;
  private final FairWorkers listTurns;
  private final FairWorkers scanTurns = new FairWorkers(scans, 4096);

  /** Apart from scans, so that one mirror's rebuild does not hold up another's tail. */
  private final ExecutorService changes = pool("changes", Math.clamp(CORES / 2, 1, 4), 1024, 4);

  /** A listener's, where it cannot use AIO. Its loops bound how many reads they start. */
  private final ExecutorService pages =
      pool("read-page", Math.clamp(8L * CORES, 8, 64), new LinkedBlockingQueue<>(), 4);

  /** Takes the most threads that the heap has room for, for stats and again for lists. */
  public ReadWorkers(int most) {
    // A read that misses memory leaves its core idle, and a disk is fastest with many at once.
    int forStats = Math.min(Math.clamp(8L * CORES, 8, 64), most);
    int forLists = Math.min(Math.clamp(6L * CORES, 6, 48), most);
    stats = pool("read-stat", forStats, new LinkedBlockingQueue<>(), 4);
    lists = pool("read-list", forLists, new LinkedBlockingQueue<>(), 3);
    statTurns = new FairWorkers(stats, 8192, System::nanoTime);
    listTurns = new FairWorkers(lists, 8192, System::nanoTime);
  }

  Executor pages() {
    return pages;
  }

  FairWorkers stats() {
    return statTurns;
  }

  FairWorkers lists() {
    return listTurns;
  }

  FairWorkers scans() {
    return scanTurns;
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
    pages.shutdownNow();
  }

  private static ThreadPoolExecutor pool(String name, int threads, int queued, int priority) {
    return pool(name, threads, new ArrayBlockingQueue<>(queued), priority);
  }

  private static ThreadPoolExecutor pool(
      String name, int threads, BlockingQueue<Runnable> queue, int priority) {
    return new ThreadPoolExecutor(
        threads,
        threads,
        0,
        TimeUnit.SECONDS,
        queue,
        new DefaultThreadFactory(name, true, priority));
  }
}
