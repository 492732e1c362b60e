package quarry.meta.client.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;

/**
 * Ends the calls that their event loop has not: a callback may be blocking it, or it may have run
 * out of memory. It runs on a thread of its own, and runs no callback there.
 */
final class Watchdog implements Runnable {
  /** A loop that is working ends a call within this long of its deadline, and says more. */
  static final long GRACE_NANOS = MILLISECONDS.toNanos(200);

  static final String STUCK =
      "The deadline passed while the client's I/O thread was held up; does a callback block?";

  private static final long PERIOD_MS = 100;

  /** How long closing waits for the loops to end their calls. */
  private static final long CLOSE_WAIT_MS = 1000;

  private final List<IoThread> lanes;
  private final EventLoopGroup loops;
  private final ExecutorService helpers;
  private final Queue<Runnable> endings = new ConcurrentLinkedQueue<>();
  private final CountDownLatch closing = new CountDownLatch(1);

  Watchdog(List<IoThread> lanes, EventLoopGroup loops, ExecutorService helpers) {
    this.lanes = lanes;
    this.loops = loops;
    this.helpers = helpers;
  }

  /** Call once the loops have been told to stop. Returns at once. */
  void close() {
    closing.countDown();
  }

  /** Waits for the loops to stop, but not for a callback that keeps one from stopping. */
  void awaitLoops() {
    loops.terminationFuture().awaitUninterruptibly(CLOSE_WAIT_MS);
  }

  @Override
  public void run() {
    try {
      while (!closing.await(PERIOD_MS, MILLISECONDS)) {
        sweep(false);
      }
      awaitLoops();
      sweep(true);
      while (!endings.isEmpty()) {
        Thread.sleep(PERIOD_MS);
        helpers.execute(this::runEndings);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      helpers.shutdown();
    }
  }

  private void sweep(boolean all) {
    long now = System.nanoTime();
    String why = all ? IoThread.CLOSED : STUCK;
    try {
      // Until the last ones have ended, the same calls would be found again.
      for (IoThread lane : endings.isEmpty() || all ? lanes : List.<IoThread>of()) {
        // A walk over a backlog's young calls would take them from the loop's processor cache.
        lane.forEachUnfinished(
            all ? now : lane.latestStartIfDueBy(now - GRACE_NANOS),
            call -> {
              if ((all || now - call.deadlineNanos > GRACE_NANOS) && !call.isDelivered()) {
                endings.add(() -> lane.end(call, why));
              }
            });
      }
      // If callbacks block these threads too, each period adds one.
      if (!endings.isEmpty()) {
        helpers.execute(this::runEndings);
      }
    } catch (OutOfMemoryError e) {
      // Calls are most likely to be lost just now, so the next period tries again.
    }
  }

  private void runEndings() {
    for (Runnable next = endings.poll(); next != null; next = endings.poll()) {
      next.run();
    }
  }
}
