package quarry.meta.files;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Runs numbered tasks on all cores. */
public final class Parallel {
  /** One of several tasks. */
  public interface Task {
    void run(int number) throws IOException;
  }

  private Parallel() {}

  public static int cores() {
    return Runtime.getRuntime().availableProcessors();
  }

  /** As {@link #run(int, int, Task)}, with a thread for each core. */
  public static void run(int tasks, Task task) throws IOException {
    run(tasks, cores(), task);
  }

  /**
   * Starts tasks in order until one fails. Waits for all that have started, and then throws the
   * first failure as it was thrown.
   */
  public static void run(int tasks, int threads, Task task) throws IOException {
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (int i = 0; i < tasks; i++) {
        int number = i;
        pool.execute(
            () -> {
              try {
                if (failure.get() == null) {
                  task.run(number);
                }
              } catch (IOException | RuntimeException | Error e) {
                failure.compareAndSet(null, e);
              }
            });
      }
    }
    switch (failure.get()) {
      case null -> {}
      case IOException e -> throw e;
      case UncheckedIOException e -> throw requireNonNull(e.getCause());
      case RuntimeException e -> throw e;
      case Throwable e -> throw (Error) e;
    }
    // Closing the pool drops the waiting tasks when it is interrupted.
    if (Thread.currentThread().isInterrupted()) {
      throw new InterruptedIOException();
    }
  }
}
