package quarry.meta.gateway.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoop;
import io.netty.channel.IoEventLoop;
import org.jspecify.annotations.Nullable;

/** When an event loop last looked at all of its sockets. Event loop only. */
final class LoopPolls {
  static final long PERIOD_MS = 100;
  private static final ThreadLocal<@Nullable LoopPolls> OF_THREAD = new ThreadLocal<>();

  private long beganAfter = System.nanoTime();

  private LoopPolls() {}

  static LoopPolls of(EventLoop loop) {
    LoopPolls polls = OF_THREAD.get();
    if (polls == null) {
      polls = new LoopPolls();
      if (loop instanceof IoEventLoop) {
        OF_THREAD.set(polls);
        polls.watch(loop);
      }
    }
    return polls;
  }

  /** A socket that is being read, and has given nothing since this time, was empty after it. */
  long beganAfter() {
    return beganAfter;
  }

  /** A loop polls between one timer and another that the first has set. */
  private void watch(EventLoop loop) {
    long now = System.nanoTime();
    loop.schedule(
        () -> {
          beganAfter = now;
          loop.schedule(() -> watch(loop), PERIOD_MS, MILLISECONDS);
        },
        0,
        MILLISECONDS);
  }
}
