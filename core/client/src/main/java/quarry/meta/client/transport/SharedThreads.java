package quarry.meta.client.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicReference;

/**
 * The threads of all clients in a JVM. Each client has event loops of its own until there are more
 * than the processors can use, and then clients share them. No thread outlives the last client by
 * more than a second. Thread-safe.
 */
final class SharedThreads {
  /** An event loop. It is shared only between callbacks, and from then on it runs none. */
  static final class Loop {
    private enum State {
      OWN,
      IN_CALLBACK,
      SHARED
    }

    final EventLoop events =
        new MultiThreadIoEventLoopGroup(1, LOOP_THREADS, NioIoHandler.newFactory()).next();
    private final AtomicReference<State> state = new AtomicReference<>(State.OWN);
    private int users;

    /** If this returns true, the loop may run callbacks until {@link #endCallback}. */
    boolean beginCallback() {
      return state.compareAndSet(State.OWN, State.IN_CALLBACK);
    }

    void endCallback() {
      state.setRelease(State.OWN);
    }

    private boolean share() {
      return state.compareAndExchange(State.OWN, State.SHARED) != State.IN_CALLBACK;
    }
  }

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

  private static final List<Loop> LOOPS = new ArrayList<>();

  private SharedThreads() {}

  /** Returns different loops, each of which must be released once. */
  static synchronized List<Loop> acquire(int count) {
    keepIdleThreadsFor(60);
    List<Loop> loops = new ArrayList<>();
    while (loops.size() < count) {
      Loop loop =
          LOOPS.stream()
              .filter(each -> LOOPS.size() >= MAX_LOOPS && !loops.contains(each))
              .sorted(Comparator.comparingInt(each -> each.users))
              .filter(Loop::share)
              .findFirst()
              .orElseGet(Loop::new);
      if (loop.users++ == 0) {
        LOOPS.add(loop);
      }
      loops.add(loop);
    }
    return loops;
  }

  static synchronized void release(Loop loop) {
    if (--loop.users == 0) {
      LOOPS.remove(loop);
      loop.events.shutdownGracefully(0, 5, SECONDS);
    }
    if (LOOPS.isEmpty()) {
      keepIdleThreadsFor(1);
    }
  }

  private static void keepIdleThreadsFor(long seconds) {
    HELPERS.setKeepAliveTime(seconds, SECONDS);
    TIMER.setKeepAliveTime(seconds, SECONDS);
    TIMER.allowCoreThreadTimeOut(true);
  }
}
