package quarry.meta.hadoop;

import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** The connector's threads, which all file systems share. They end when they are idle. */
final class Workers {
  private static final int MAX_STATUS_THREADS = 4;

  /** Makes statuses from pages, which costs more than fetching the pages. Its tasks never block. */
  static final ScheduledExecutorService STATUSES =
      pool("statuses", Math.min(MAX_STATUS_THREADS, Runtime.getRuntime().availableProcessors()));

  /** Renews and closes snapshots. A close waits for its node, for up to a second. */
  static final ScheduledExecutorService SNAPSHOTS = pool("snapshots", 4);

  /** Asks endpoints again which cluster they lead to. */
  static final ScheduledExecutorService ENDPOINTS = pool("endpoints", 4);

  private Workers() {}

  private static ScheduledExecutorService pool(String name, int threads) {
    ScheduledThreadPoolExecutor pool =
        new ScheduledThreadPoolExecutor(
            threads,
            task -> {
              Thread thread = new Thread(task, "quarry-hadoop-" + name);
              thread.setDaemon(true);
              return thread;
            });
    pool.setRemoveOnCancelPolicy(true);
    pool.setKeepAliveTime(1, TimeUnit.MINUTES);
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
