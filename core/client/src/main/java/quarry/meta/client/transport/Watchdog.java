package quarry.meta.client.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Ends the calls that their event loop has not: a callback may be blocking it, or it may have run
 * out of memory. It runs only while there are calls, on a thread that runs no callback.
 */
final class Watchdog {
  /** A loop that is working ends a call within this long of its deadline, and says more. */
  static final long GRACE_NANOS = MILLISECONDS.toNanos(200);

  static final String STUCK =
      "The deadline passed while the client's I/O thread was held up. Is it short of processor"
          + " time, or does a callback block?";

  private static final long PERIOD_MS = 100;

  /** How long closing waits for the loops to end their calls. */
  static final long CLOSE_WAIT_NANOS = MILLISECONDS.toNanos(1000);

  private final List<IoThread> lanes;
  private final Deliveries endings = new Deliveries();
  private volatile @Nullable Future<?> sweeps;
  private volatile @Nullable Long closedAt;

  Watchdog(List<IoThread> lanes) {
    this.lanes = lanes;
  }

  /** Call after a lane has taken the call. */
  void onCall() {
    if (sweeps == null) {
      start();
    }
  }

  /** Call once the lanes have been told to close. */
  void onClosed() {
    closedAt = System.nanoTime();
  }

  private synchronized void start() {
    if (sweeps == null) {
      sweeps =
          SharedThreads.TIMER.scheduleWithFixedDelay(this::run, PERIOD_MS, PERIOD_MS, MILLISECONDS);
    }
  }

  private void run() {
    Long closed = closedAt;
    sweep(closed != null && System.nanoTime() - closed > CLOSE_WAIT_NANOS);
    stopIfIdle();
  }

  /** A caller counts its call and then reads {@link #sweeps}, so one of the two sees the other. */
  private synchronized void stopIfIdle() {
    Future<?> running = sweeps;
    sweeps = null;
    boolean isIdle = endings.isEmpty();
    for (int i = 0; i < lanes.size(); i++) {
      isIdle &= lanes.get(i).inFlight() == 0;
    }
    if (isIdle && running != null) {
      running.cancel(false);
    } else {
      sweeps = running;
    }
  }

  private void sweep(boolean all) {
    long now = System.nanoTime();
    String why = all ? IoThread.CLOSED : STUCK;
    try {
      // Until the last ones have ended, the same calls would be found again.
      for (IoThread lane : endings.isEmpty() ? lanes : List.<IoThread>of()) {
        // A walk over a backlog's young calls would take them from the loop's processor cache.
        lane.forEachUnfinished(
            all ? now : lane.latestStartIfDueBy(now - GRACE_NANOS),
            call -> {
              if ((all || now - call.deadlineNanos > GRACE_NANOS) && !call.isDelivered()) {
                endings.add(() -> lane.end(call, why));
              }
            });
      }
      endings.helpIfHeldUp(now);
      lanes.forEach(lane -> lane.deliveries.helpIfHeldUp(now));
    } catch (OutOfMemoryError e) {
      // Calls are most likely to be lost just now, so the next period tries again.
    }
  }
}
