package quarry.meta.server.state;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Does the namespace's background work, on threads that no read or apply waits for. */
public final class WarmUp implements AutoCloseable {
  /** How often to look for work. A mass delete gets a few thousand keys ahead in this time. */
  private static final long IDLE_MS = 20;

  /** The other threads only help to fill the copy in memory, which is rare and takes seconds. */
  private static final long HELPER_IDLE_MS = 250;

  /** Adding rows takes the apply lock, so more threads would only keep the apply step from it. */
  private static final int MAX_THREADS = 4;

  private final CountDownLatch closed = new CountDownLatch(1);
  private final Consumer<Throwable> onFailure;

  public WarmUp(LiveState state, Consumer<Throwable> onFailure) {
    this.onFailure = onFailure;
    start(() -> state.namespace().warmUp(), IDLE_MS);
    int threads = Math.min(Runtime.getRuntime().availableProcessors(), MAX_THREADS);
    for (int i = 1; i < threads; i++) {
      start(() -> state.namespace().fill(), HELPER_IDLE_MS);
    }
  }

  private void start(BooleanSupplier step, long idleMs) {
    Thread.ofPlatform().name("warm-up").daemon().start(() -> run(step, idleMs));
  }

  private void run(BooleanSupplier step, long idleMs) {
    try {
      boolean worked;
      do {
        worked = step.getAsBoolean();
      } while (!closed.await(worked ? 0 : idleMs, TimeUnit.MILLISECONDS));
    } catch (InterruptedException | RuntimeException | Error e) {
      onFailure.accept(e);
    }
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
