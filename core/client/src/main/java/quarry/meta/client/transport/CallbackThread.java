package quarry.meta.client.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A thread that runs callers' callbacks, as other threads see it: blocked, or only busy. */
final class CallbackThread {
  /** A callback that takes this long holds up the others, whatever it is doing. */
  private static final long STUCK_NANOS = MILLISECONDS.toNanos(100);

  /** A task that a watcher has seen running, and what it has found out. */
  private record Sighting(Runnable task, long firstAt, boolean waitsForIo) {}

  private final Thread thread = Thread.currentThread();
  private volatile @Nullable Runnable current;
  private volatile @Nullable Sighting last;

  /** On the thread that made this. */
  void run(Runnable task) {
    current = task;
    task.run();
    current = null;
  }

  /** Any thread. */
  @SuppressWarnings("ReferenceEquality")
  boolean isBlocked(long now) {
    Runnable task = current;
    if (task == null) {
      return false;
    } else if (thread.getState() != Thread.State.RUNNABLE) {
      return true;
    }
    Sighting seen = last;
    if (seen == null || seen.task != task) {
      last = new Sighting(task, now, false);
      return false;
    }
    if (!seen.waitsForIo && isInNativeIo()) {
      seen = new Sighting(task, seen.firstAt, true);
      last = seen;
    }
    return seen.waitsForIo || now - seen.firstAt >= STUCK_NANOS;
  }

  /** A thread that waits for a socket or a file counts as runnable. */
  private boolean isInNativeIo() {
    StackTraceElement[] stack = thread.getStackTrace();
    return stack.length > 0
        && stack[0].isNativeMethod()
        && Stream.of("java.io.", "java.net.", "sun.nio.")
            .anyMatch(stack[0].getClassName()::startsWith);
  }
}
