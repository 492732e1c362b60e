package quarry.meta.client.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** The future of one call, which a blocked caller can end without the help of any other thread. */
public final class PendingResult<T> extends CompletableFuture<T> {
  /** How long an interrupted writer waits to hear that its write had not left. */
  private static final long CANCEL_WAIT_MS = 100;

  private final PendingCall<T> call;
  private volatile boolean isAwaited;

  PendingResult(PendingCall<T> call) {
    this.call = call;
  }

  /**
   * Returns once the future is complete: by the call's deadline, or soon after an interrupt. The
   * thread's interrupt status is kept.
   */
  public void await() {
    isAwaited = true;
    IoThread lane = call.lane;
    if (lane == null) {
      return;
    }
    try {
      if (!isDoneWithin(call.deadlineNanos + Watchdog.GRACE_NANOS - System.nanoTime())) {
        lane.end(call, Watchdog.STUCK);
      }
    } catch (InterruptedException e) {
      cancel(lane);
      Thread.currentThread().interrupt();
    }
  }

  /** Whether it serves a blocking call, and so has none of the caller's callbacks. */
  boolean isAwaited() {
    return isAwaited;
  }

  private void cancel(IoThread lane) {
    String why = "The thread was interrupted";
    lane.cancel(call, why);
    try {
      isDoneWithin(call.isRead() ? 0 : MILLISECONDS.toNanos(CANCEL_WAIT_MS));
    } catch (InterruptedException again) {
      // The caller's status is about to be set anyway.
    }
    lane.end(call, why);
  }

  private boolean isDoneWithin(long nanos) throws InterruptedException {
    try {
      get(nanos, NANOSECONDS);
      return true;
    } catch (ExecutionException | TimeoutException e) {
      return isDone();
    }
  }
}
