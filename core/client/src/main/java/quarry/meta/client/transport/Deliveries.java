package quarry.meta.client.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Completes one client's futures in order, on a helper thread, so that their callbacks hold up no
 * other client. Thread-safe.
 */
final class Deliveries {
  private static final long HELD_UP_NANOS = MILLISECONDS.toNanos(50);

  private record Delivery(Runnable task, long addedAt) {}

  private final Queue<Delivery> queue = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean running = new AtomicBoolean();
  private volatile @Nullable Thread runner;

  void add(Runnable task) {
    queue.add(new Delivery(task, System.nanoTime()));
    if (!running.get() && running.compareAndSet(false, true)) {
      SharedThreads.HELPERS.execute(this::run);
    }
  }

  boolean isCurrentThread() {
    return Thread.currentThread().equals(runner);
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  /** Adds a thread if a callback blocks, or if none could be started. */
  void helpIfHeldUp(long now) {
    Delivery oldest = queue.peek();
    if (oldest != null && now - oldest.addedAt > HELD_UP_NANOS) {
      SharedThreads.HELPERS.execute(this::run);
    }
  }

  private void run() {
    do {
      runner = Thread.currentThread();
      for (Delivery next = queue.poll(); next != null; next = queue.poll()) {
        next.task.run();
      }
      runner = null;
      running.set(false);
    } while (!queue.isEmpty() && running.compareAndSet(false, true));
  }
}
