package quarry.meta.server.state;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Does the namespace's background work, on a thread that no read or apply waits for. */
public final class WarmUp implements AutoCloseable {
  /** How often to look for work. A mass delete gets a few thousand keys ahead in this time. */
  private static final long IDLE_MS = 20;

  private final CountDownLatch closed = new CountDownLatch(1);

  public WarmUp(LiveState state, Consumer<Throwable> onFailure) {
    Thread.ofPlatform().name("warm-up").daemon().start(() -> run(state, onFailure));
  }

  private void run(LiveState state, Consumer<Throwable> onFailure) {
    try {
      boolean worked;
      do {
        worked = state.namespace().warmUp();
      } while (!closed.await(worked ? 0 : IDLE_MS, TimeUnit.MILLISECONDS));
    } catch (InterruptedException | RuntimeException | Error e) {
      onFailure.accept(e);
    }
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
