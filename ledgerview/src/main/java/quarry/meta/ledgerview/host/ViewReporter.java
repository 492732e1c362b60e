package quarry.meta.ledgerview.host;

import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.client.QuarryException;
import quarry.meta.ledgerview.billing.MeterEvents;
import quarry.meta.ledgerview.mirror.Generation;
import quarry.meta.ledgerview.mirror.ViewState;
import quarry.meta.ledgerview.sql.jdbc.DatabaseException;

/** Turns one view's events into log lines, metrics, and its hold on the log. */
final class ViewReporter implements MeterEvents {
  private static final Logger LOG = LoggerFactory.getLogger("ledgerview");

  /** A lasting problem is retried several times a second, but logged only this often. */
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final String view;
  private final MirrorMetrics metrics;
  private final LongConsumer hold;
  private ViewState state = ViewState.EMPTY;
  private long warnedAtNanos = System.nanoTime() - WARNING_INTERVAL_NANOS;

  ViewReporter(String view, MirrorMetrics metrics, LongConsumer hold) {
    this.hold = hold;
    this.view = view;
    this.metrics = metrics;
  }

  @Override
  public void loaded(ViewState loaded) {
    state = loaded;
    hold.accept(state.neededAfterIndex());
    metrics.loaded(view, loaded);
  }

  @Override
  public void committed(Generation before, Generation after, int changes, long oldestEntryMs) {
    state = state.after(after);
    hold.accept(state.neededAfterIndex());
    metrics.advanced(view, state);
    if (before.published() && changes > 0) {
      metrics.committed(view, changes, System.currentTimeMillis() - oldestEntryMs);
    } else if (!before.published() && after.published()) {
      LOG.info("{} is built, at index {}", view, after.index());
    }
  }

  @Override
  public void leftAlone(String reason) {
    if (mayWarn()) {
      LOG.error("This mirror leaves {} alone: {}", view, reason);
    }
  }

  @Override
  public void buildStarted(String reason) {
    LOG.info("Building {} from a snapshot, because {}", view, reason);
    metrics.buildStarted(view);
  }

  @Override
  public void closed(long complete, long incomplete) {
    metrics.closed(complete, incomplete);
  }

  @Override
  public void warned(String message) {
    LOG.warn("{}: {}", view, message);
  }

  @Override
  public void fenced() {
    if (mayWarn()) {
      LOG.warn("{} was moved by another mirror, a rebuild or a restore; going on from there", view);
    }
  }

  @Override
  public void failed(RuntimeException problem) {
    if (Thread.currentThread().isInterrupted()) {
      // The mirror is stopping.
      return;
    }
    metrics.failed(view);
    if (!mayWarn()) {
      return;
    }
    if (problem instanceof QuarryException || problem instanceof DatabaseException) {
      LOG.warn("{} will try again after: {}", view, problem.getMessage());
    } else {
      LOG.error("{} cannot advance", view, problem);
    }
  }

  private boolean mayWarn() {
    long now = System.nanoTime();
    boolean due = now - warnedAtNanos >= WARNING_INTERVAL_NANOS;
    warnedAtNanos = due ? now : warnedAtNanos;
    return due;
  }
}
