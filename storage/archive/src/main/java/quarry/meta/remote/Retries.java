package quarry.meta.remote;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import org.apache.commons.io.function.IOSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits out a bucket's outage. The SDK's own retries last only about a second. */
public final class Retries {
  private static final Logger LOG = LoggerFactory.getLogger("bucket");

  public static final Duration FOREVER = ChronoUnit.FOREVER.getDuration();

  /** For a request in the middle of a long read. */
  public static final Duration WHILE_READING = Duration.ofMinutes(1);

  private static final long FIRST_PAUSE_MS = 10;
  private static final long LONGEST_PAUSE_MS = 5_000;

  private Retries() {}

  /** Repeats a request after transient failures, for about this long. */
  public static <T> T within(Duration patience, IOSupplier<T> request) throws IOException {
    long startNanos = System.nanoTime();
    for (long pauseMs = FIRST_PAUSE_MS; ; pauseMs = Math.min(2 * pauseMs, LONGEST_PAUSE_MS)) {
      try {
        return request.get();
      } catch (BucketException e) {
        if (!e.isTransient() || patience.minusNanos(System.nanoTime() - startNanos).isNegative()) {
          throw e;
        } else if (pauseMs == FIRST_PAUSE_MS && !Thread.currentThread().isInterrupted()) {
          LOG.warn("Waiting for the bucket: {}", e.getMessage());
        }
      }
      pause(Duration.ofMillis(pauseMs));
    }
  }

  /** Sleeps, and keeps an interrupt for the caller to see. */
  public static void pause(Duration length) throws InterruptedIOException {
    try {
      Thread.sleep(length);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("stopped while it waited for the bucket");
    }
  }
}
