package quarry.meta.server.loop;

import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Drives a state machine on an event loop: inputs first, then one poll for all of them, and another
 * at the deadline that the poll returns. Batching follows from this, and grows with the load.
 *
 * <p>An exception means that the machine's state is unknown, so nothing runs after one.
 */
public final class PolledLoop implements Executor {
  private final EventLoop loop;
  private final Consumer<Throwable> onFailure;
  private final Runnable pollTask = this::poll;
  private final Runnable timerTask = this::onTimer;
  private @Nullable LongSupplier machine;
  private boolean pollQueued;
  private @Nullable Future<?> timer;
  private long timerNanos;
  private volatile boolean halted;

  public PolledLoop(EventLoop loop, Consumer<Throwable> onFailure) {
    this.loop = loop;
    this.onFailure = onFailure;
  }

  /** Runs a first input, then polls. A poll returns the {@link System#nanoTime} of the next. */
  public void start(Runnable first, LongSupplier poll) {
    execute(
        () -> {
          machine = poll;
          first.run();
        });
  }

  /** Queues an input, from any thread. It is dropped if the loop has halted. */
  @Override
  public void execute(Runnable input) {
    try {
      loop.execute(() -> run(input));
    } catch (RejectedExecutionException shutDown) {
      halt();
    }
  }

  /** Runs an input at once. Called on the loop. */
  public void run(Runnable input) {
    if (halted) {
      return;
    }
    try {
      input.run();
    } catch (RuntimeException | Error e) {
      fail(e);
    }
    if (!pollQueued && !halted) {
      pollQueued = true;
      loop.execute(pollTask);
    }
  }

  /** Stops for good, from any thread. */
  public void halt() {
    halted = true;
  }

  public EventLoop eventLoop() {
    return loop;
  }

  private void poll() {
    pollQueued = false;
    if (halted || machine == null) {
      return;
    }
    try {
      wakeAt(machine.getAsLong());
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  /** An earlier timer is left alone: a spare poll costs less than rescheduling after each one. */
  private void wakeAt(long deadlineNanos) {
    if (timer != null) {
      if (timerNanos - deadlineNanos <= 0) {
        return;
      }
      timer.cancel(false);
    }
    timerNanos = deadlineNanos;
    timer = loop.schedule(timerTask, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private void onTimer() {
    timer = null;
    poll();
  }

  private void fail(Throwable cause) {
    halt();
    onFailure.accept(cause);
  }
}
