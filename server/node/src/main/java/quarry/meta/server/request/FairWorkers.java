package quarry.meta.server.request;

import static java.util.Objects.requireNonNull;

import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.call.FairQueue;
import quarry.meta.protocol.call.WaitLimit;

/** Shares some threads among credentials in turn, however many connections each credential has. */
final class FairWorkers {
  /** A credential with fewer tasks waiting is not refused for the length of the others' wait. */
  private static final int FEW_TASKS = 256;

  private final Executor threads;
  private final int capacity;
  private final @Nullable LongSupplier nanoClock;
  private final WaitLimit waitLimit = new WaitLimit(FEW_TASKS);
  private final FairQueue<Runnable> tasks = new FairQueue<>();

  /** For tasks that may take long. The threads' own queue must be unbounded. */
  FairWorkers(Executor threads, int capacity) {
    this(threads, capacity, null);
  }

  /** Given a clock, it takes only the tasks that it can begin soon. */
  FairWorkers(Executor threads, int capacity, @Nullable LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.threads = threads;
    this.capacity = capacity;
  }

  /** Throws {@link RejectedExecutionException} if the credential has its share of the queue. */
  void execute(String credential, Runnable task) {
    synchronized (tasks) {
      boolean isLate =
          nanoClock != null
              && !waitLimit.admits(tasks.size(), nanoClock)
              && tasks.sizeOf(credential) >= FEW_TASKS;
      if (isLate || !tasks.hasRoomFor(credential, capacity)) {
        throw new RejectedExecutionException();
      }
      tasks.add(credential, task);
    }
    threads.execute(() -> takeNext().run());
  }

  private Runnable takeNext() {
    synchronized (tasks) {
      waitLimit.onServed(1);
      return requireNonNull(tasks.poll());
    }
  }
}
