package quarry.meta.hadoop;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathIOException;
import org.apache.hadoop.util.functional.CallableRaisingIOE;
import quarry.meta.client.InterruptedCallException;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Starts work again when its snapshot is lost or no node answers, and words failures for Hadoop.
 */
record Retries(Duration limit) {
  private static final long PAUSE_MS = 100;

  <T> T run(CallableRaisingIOE<T> work) throws IOException {
    long firstFailure = 0;
    for (boolean isFirst = true; ; isFirst = false) {
      try {
        if (!isFirst) {
          Thread.sleep(PAUSE_MS);
        }
        return work.apply();
      } catch (InterruptedException | InterruptedCallException e) {
        throw interrupted(e);
      } catch (QuarryException | Endpoint.NoAnswerException e) {
        long now = System.nanoTime();
        firstFailure = isFirst ? now : firstFailure;
        boolean mayPass = !(e instanceof QuarryException failure) || mayPass(failure);
        if (!mayPass || Duration.ofNanos(now - firstFailure).compareTo(limit) >= 0) {
          throw e;
        }
      }
    }
  }

  private static boolean mayPass(QuarryException e) {
    return (e.code() == ErrorCode.UNAVAILABLE && !e.isUnknownAuthority())
        || e.code() == ErrorCode.PIN_LOST;
  }

  /** Waits for a result, and throws its {@link QuarryException} as a blocking call would. */
  static <T> T await(Future<T> result) throws IOException {
    try {
      return result.get();
    } catch (InterruptedException e) {
      throw interrupted(e);
    } catch (ExecutionException e) {
      if (e.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new IOException(e);
    }
  }

  static IOException failure(Path path, QuarryException cause) {
    return new PathIOException(path.toString(), "quarry-meta failed with " + cause.code(), cause);
  }

  private static InterruptedIOException interrupted(Exception cause) {
    Thread.currentThread().interrupt();
    var interrupted = new InterruptedIOException("Interrupted while waiting for quarry-meta");
    interrupted.initCause(cause);
    return interrupted;
  }
}
