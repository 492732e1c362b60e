package quarry.meta.faults.workload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;

/** Actors that start and stop together, each on a virtual thread. For one thread at a time. */
public final class Crew {
  private final List<Future<?>> running = new ArrayList<>();
  private volatile boolean stopped;

  /** Steps begin at random, {@code period} apart on average, or later if one takes longer. */
  void start(Actor actor, Duration period) {
    FutureTask<Boolean> task =
        new FutureTask<>(
            () -> {
              while (!stopped) {
                long next =
                    System.nanoTime() + ThreadLocalRandom.current().nextLong(2 * period.toNanos());
                actor.step();
                Thread.sleep(Duration.ofNanos(next - System.nanoTime()));
              }
              return true;
            });
    running.add(task);
    Thread.startVirtualThread(task);
  }

  /** Lets calls in flight end, so that each is recorded. An actor that had thrown fails the run. */
  public void stop() throws InterruptedException {
    stopped = true;
    for (Future<?> task : running) {
      try {
        task.get();
      } catch (ExecutionException e) {
        throw new IllegalStateException("a client failed: " + e.getCause(), e.getCause());
      }
    }
  }
}
