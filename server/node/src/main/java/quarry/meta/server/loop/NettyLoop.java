package quarry.meta.server.loop;

import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;
import quarry.meta.requests.Loop;

/** An event loop, as the request state machines see it. */
public record NettyLoop(EventExecutor executor) implements Loop {
  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  @Override
  public boolean isCurrent() {
    return executor.inEventLoop();
  }

  @Override
  public void schedule(Runnable task, long delayNanos) {
    var _ = executor.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
  }
}
