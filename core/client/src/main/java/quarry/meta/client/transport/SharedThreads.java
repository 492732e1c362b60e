package quarry.meta.client.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * The threads of all clients in a JVM. Each client has event loops of its own until there are more
 * than the processors can use, and then clients share them. No thread outlives the last client by
 * more than a second. Thread-safe.
 */
final class SharedThreads {
  private static final int MAX_LOOPS = Math.max(16, 2 * Runtime.getRuntime().availableProcessors());

  private static final ThreadFactory LOOP_THREADS = new DefaultThreadFactory("quarry-client", true);
  private static final ThreadFactory HELPER_THREADS =
      new DefaultThreadFactory("quarry-client-helper", true);

  /** For work that may block. */
  static final ThreadPoolExecutor HELPERS =
      new ThreadPoolExecutor(
          0, Integer.MAX_VALUE, 1, SECONDS, new SynchronousQueue<>(), HELPER_THREADS);

  /** For timers that must run even while a callback blocks a loop. */
  static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(1, HELPER_THREADS);

  /** How many clients use each loop. */
  private static final Map<EventLoop, Integer> USERS = new HashMap<>();

  private SharedThreads() {}

  /** Returns different loops, each of which must be released once. */
  static synchronized List<EventLoop> acquire(int count) {
    keepIdleThreadsFor(60);
    List<EventLoop> loops = new ArrayList<>();
    while (loops.size() < count) {
      EventLoop loop =
          USERS.keySet().stream()
              .filter(each -> USERS.size() >= MAX_LOOPS && !loops.contains(each))
              .min(Comparator.comparing(USERS::get))
              .orElseGet(SharedThreads::newLoop);
      USERS.merge(loop, 1, Integer::sum);
      loops.add(loop);
    }
    return loops;
  }

  static synchronized void release(EventLoop loop) {
    if (USERS.computeIfPresent(loop, (same, users) -> users > 1 ? users - 1 : null) == null) {
      loop.shutdownGracefully(0, 5, SECONDS);
    }
    if (USERS.isEmpty()) {
      keepIdleThreadsFor(1);
    }
  }

  private static EventLoop newLoop() {
    return new MultiThreadIoEventLoopGroup(1, LOOP_THREADS, NioIoHandler.newFactory()).next();
  }

  private static void keepIdleThreadsFor(long seconds) {
    HELPERS.setKeepAliveTime(seconds, SECONDS);
    TIMER.setKeepAliveTime(seconds, SECONDS);
    TIMER.allowCoreThreadTimeOut(true);
  }
}
