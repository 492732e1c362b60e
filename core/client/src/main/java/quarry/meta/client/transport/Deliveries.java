package quarry.meta.client.transport;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Completes one client's futures in order, on a helper thread, so that their callbacks hold up no
 * other client. Thread-safe.
 *
 * <p>The invariant: a thread is added only while every present one is blocked in a callback. More
 * threads would not speed up a queue that is only busy, and would starve the event loops.
 */
final class Deliveries {
  private static final long HELD_UP_NANOS = MILLISECONDS.toNanos(50);
  private static final long LOOK_GAP_NANOS = MICROSECONDS.toNanos(100);

  /** How long a new thread is watched, in case its callback blocks too. */
  private static final long WATCH_NANOS = MILLISECONDS.toNanos(20);

  /** Past this many threads, only one is added for each of the watchdog's periods. */
  private static final int MAX_PROMPT_THREADS = 1000;

  private record Delivery(Runnable task, long addedAt) {}

  private final Queue<Delivery> queue = new ConcurrentLinkedQueue<>();
  private final Map<Thread, CallbackThread> running = new ConcurrentHashMap<>();

  /** Those that run, and those that have been asked for. */
  private final AtomicInteger threads = new AtomicInteger();

  private final AtomicBoolean isWatched = new AtomicBoolean();

  void add(Runnable task) {
    queue.add(new Delivery(task, System.nanoTime()));
    if (threads.get() == 0 && threads.compareAndSet(0, 1)) {
      startThread();
    }
  }

  boolean isCurrentThread() {
    return running.containsKey(Thread.currentThread());
  }

  boolean isEmpty() {
    return queue.isEmpty();
  }

  /** Adds threads if callbacks block, or if none could be started. */
  void helpIfHeldUp(long now) {
    if (needsThread(now) && isWatched.compareAndSet(false, true)) {
      try {
        SharedThreads.HELPERS.execute(this::addThreads);
      } catch (OutOfMemoryError e) {
        isWatched.set(false);
        throw e;
      }
    }
  }

  private boolean isHeldUp(long now) {
    Delivery oldest = queue.peek();
    return oldest != null && now - oldest.addedAt > HELD_UP_NANOS;
  }

  private boolean needsThread(long now) {
    return isHeldUp(now)
        && running.size() >= threads.get()
        && running.values().stream().allMatch(thread -> thread.isBlocked(now));
  }

  private void addThreads() {
    try {
      long addedAt;
      do {
        threads.incrementAndGet();
        startThread();
        addedAt = System.nanoTime();
      } while (threads.get() < MAX_PROMPT_THREADS && blocksToo(addedAt));
    } finally {
      isWatched.set(false);
    }
  }

  /** Watches the thread that was added at this time. */
  private boolean blocksToo(long addedAt) {
    for (long now = addedAt; isHeldUp(now); now = System.nanoTime()) {
      if (needsThread(now)) {
        return true;
      } else if (running.size() >= threads.get() && now - addedAt > WATCH_NANOS) {
        return false;
      }
      LockSupport.parkNanos(LOOK_GAP_NANOS);
    }
    return false;
  }

  private void startThread() {
    try {
      SharedThreads.HELPERS.execute(this::run);
    } catch (OutOfMemoryError e) {
      threads.decrementAndGet();
      throw e;
    }
  }

  private void run() {
    do {
      try {
        CallbackThread current = new CallbackThread();
        running.put(Thread.currentThread(), current);
        for (Delivery next = queue.poll(); next != null; next = queue.poll()) {
          current.run(next.task);
        }
      } finally {
        running.remove(Thread.currentThread());
        threads.decrementAndGet();
      }
    } while (!queue.isEmpty() && threads.compareAndSet(0, 1));
  }
}
