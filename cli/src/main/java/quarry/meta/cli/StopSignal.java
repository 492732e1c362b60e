package quarry.meta.cli;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.LoggerFactory;

/** After SIGINT or SIGTERM, keeps the process alive until this is closed, for a few seconds. */
final class StopSignal implements AutoCloseable {
  /** Enough for a last commit. Work that hangs must not keep the process alive. */
  private static final long TIMEOUT_S = 8;

  private final CountDownLatch closed = new CountDownLatch(1);
  private volatile boolean received;

  /** Runs {@code onSignal} on another thread, unless this is closed by then. */
  StopSignal(Runnable onSignal) {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> await(onSignal)));
  }

  boolean isReceived() {
    return received;
  }

  private void await(Runnable onSignal) {
    received = true;
    if (closed.getCount() > 0) {
      onSignal.run();
    }
    try {
      if (!closed.await(TIMEOUT_S, TimeUnit.SECONDS)) {
        LoggerFactory.getLogger(StopSignal.class).warn("Stopping without closing its files");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    closed.countDown();
  }
}
