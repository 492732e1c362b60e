package quarry.meta.transfer;

import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Snapshot;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.TimeReset;
import quarry.meta.protocol.TimeStep;

/**
 * How far the log's times show whether a write came after a moment of the true time.
 *
 * @param aheadMs how far the log's time is ahead of this machine's clock
 * @param isLimited whether the credential is shown only some of the log's entries
 */
record LogClock(
    List<ClockDoubt> doubts, List<TimeReset> resets, long logMs, long aheadMs, boolean isLimited) {
  static final String UNTOLD =
      "a node older than 0.5.0 does not tell this credential whether the clocks were right; upgrade"
          + " every node, or use a credential for all buckets";

  private static final long MARGIN_MS = Age.CLOCK_MARGIN.toMillis();

  static LogClock read(QuarryClient client) {
    try (Snapshot pin = client.withObjectModel().snapshot(1, Limits.MIN_PIN_LEASE)) {
      long logMs = pin.timeMs();
      return new LogClock(
          ClockDoubt.in(pin.settings()),
          TimeReset.in(pin.settings()),
          logMs,
          logMs - System.currentTimeMillis(),
          pin.isLimited());
    }
  }

  /** Whether the node has kept the log's time, doubts and resets from this credential. */
  boolean isUntold() {
    return isLimited && logMs == 0;
  }

  /** The earliest time that the log can have given to a write after this moment. */
  long earliestAt(long timeMs) {
    return doubtsOf(timeMs).mapToLong(ClockDoubt::fromMs).min().orElse(timeMs);
  }

  /**
   * Returns why a write with a later time may yet be from before this moment, or null.
   *
   * @param sinceMs from when writes were taken as later, by a doubt that may have ended since
   * @param isLogWhole whether the log goes back to the moment, and so shows where its time fell
   */
  @Nullable String whyUnproved(long timeMs, long sinceMs, boolean isLogWhole) {
    if (isUntold()) {
      return UNTOLD;
    } else if (aheadMs > MARGIN_MS) {
      return "the log's time is %d s ahead of this machine's; set the clocks, run 'quarry-meta reset-time', and use a newer inventory"
          .formatted(aheadMs / 1000);
    } else if (sinceMs < timeMs || doubtsOf(timeMs).findAny().isPresent()) {
      return "the cluster's clocks were in doubt when the inventory began; see 'quarry-meta"
          + " status', and use a newer inventory";
    } else if (isLogWhole && !isLimited) {
      return null;
    }
    return resets.stream()
        .filter(reset -> reset.toMs() < timeMs && timeMs <= reset.fromMs())
        .map(
            reset ->
                "the log's time was set back from %s; use %s"
                    .formatted(
                        Instant.ofEpochMilli(reset.fromMs()),
                        isLogWhole ? "a credential for all buckets" : "a newer inventory"))
        .findAny()
        .orElse(null);
  }

  private Stream<ClockDoubt> doubtsOf(long timeMs) {
    return doubts.stream().filter(doubt -> doubt.covers(timeMs) && !isSettledBy(timeMs, doubt));
  }

  /** Clocks that agree with this machine's have done so since their last step, confirmed or not. */
  private boolean isSettledBy(long timeMs, ClockDoubt doubt) {
    return timeMs >= Math.max(doubt.toMs(), doubt.clockMs())
        && logMs > doubt.toMs() // A time that is stuck says nothing of the clocks.
        && Math.abs(aheadMs) <= TimeStep.TOLERANCE_MS;
  }
}
