package quarry.meta.server;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;

/**
 * Says once a second whether this machine is short of processor time. It counts the whole machine,
 * since most of a packet's cost can lie outside the process. It needs Linux, and elsewhere says
 * nothing.
 */
final class LoadWatch implements AutoCloseable {
  /** Above this share, a burst or a compilation fills the machine, and writes queue. */
  private static final double BUSY_ABOVE = 0.75;

  /** Further below than the listeners' probes weigh, so that shedding them does not undo it. */
  private static final double CALM_BELOW = 0.6;

  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("load-watch").daemon().factory());
  private boolean busy;

  private LoadWatch() {}

  /** Says whether a voter's machine is busy. Calls back on a thread of its own. */
  static LoadWatch ofVoter(Consumer<Boolean> onSample) {
    LoadWatch watch = new LoadWatch();
    watch.start(
        load -> {
          watch.busy = load > (watch.busy ? CALM_BELOW : BUSY_ABOVE);
          onSample.accept(watch.busy);
        });
    return watch;
  }

  /** Gives a listener's load in the same way. */
  static LoadWatch ofListener(DoubleConsumer onSample) {
    LoadWatch watch = new LoadWatch();
    watch.start(onSample);
    return watch;
  }

  private void start(DoubleConsumer onLoad) {
    UrgentLoad urgent = new UrgentLoad();
    Runnable sample = () -> onLoad.accept(urgent.sample());
    var _ = thread.scheduleWithFixedDelay(sample, 1, 1, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }
}
