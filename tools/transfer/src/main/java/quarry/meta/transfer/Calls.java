package quarry.meta.transfer;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.OutcomeUnknownException;

/**
 * Runs blocking calls on virtual threads, up to a total cost at a time. After a failure it starts
 * no more. One thread starts and awaits them.
 */
final class Calls {
  private final int maxCost;
  private final Semaphore window;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

  Calls(int maxCost) {
    this.maxCost = maxCost;
    this.window = new Semaphore(maxCost);
  }

  /** Returns a future's result, or throws the exception that the blocking call would have. */
  static <T> T await(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Waits until there is room. */
  void start(int cost, Runnable call) {
    window.acquireUninterruptibly(cost);
    if (failure.get() != null) {
      window.release(cost);
      awaitAll();
    }
    Thread.startVirtualThread(
        () -> {
          try {
            call.run();
          } catch (RuntimeException | Error e) {
            // An unknown outcome outranks other failures, which may say that nothing happened.
            failure.updateAndGet(
                first -> first == null || e instanceof OutcomeUnknownException ? e : first);
          } finally {
            window.release(cost);
          }
        });
  }

  /** Throws once all calls have ended, if any has failed. */
  void awaitAll() {
    window.acquireUninterruptibly(maxCost);
    window.release(maxCost);
    if (failure.get() != null) {
      throw failure.get() instanceof CompletionException wrapped
          ? wrapped
          : new CompletionException(failure.get());
    }
  }
}
