package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;

/**
 * Decides when a read is slow enough to be sent to a second node as well. "Slow" follows the
 * latencies seen, and a budget keeps hedges from adding much to a cluster that is slow everywhere.
 */
final class Hedging {
  private static final long MIN_DELAY_NANOS = MILLISECONDS.toNanos(4);

  /** Leaves time for the second attempt within 100 ms. */
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(50);

  /** A read is slow at this multiple of the recent mean. */
  private static final int SLOW_FACTOR = 3;

  /** The mean covers about the last 256 reads. */
  private static final int MEAN_SHIFT = 8;

  /** One hedge is earned by this many answered reads. */
  private static final int READS_PER_HEDGE = 50;

  private static final int MAX_CREDIT = 200 * READS_PER_HEDGE;

  /** Some twenty times what it costs to look at an attempt. */
  private static final long SEARCH_GAP_NANOS_PER_ATTEMPT = 500;

  private final boolean enabled;
  private long meanNanos = MIN_DELAY_NANOS;
  private int credit = MAX_CREDIT;
  private long searchedAt;

  Hedging(boolean enabled, long now) {
    this.searchedAt = now;
    this.enabled = enabled;
  }

  void onAnswered(long latencyNanos) {
    meanNanos += (Math.min(latencyNanos, MAX_DELAY_NANOS) - meanNanos) >> MEAN_SHIFT;
    credit = Math.min(MAX_CREDIT, credit + 1);
  }

  long delayNanos() {
    return Math.max(MIN_DELAY_NANOS, Math.min(MAX_DELAY_NANOS, meanNanos * SLOW_FACTOR));
  }

  /** Whether the node has answered nothing for as long as makes a read slow. */
  boolean isStalled(Remote node, long now) {
    return node.stallNanos(now) > delayNanos();
  }

  /**
   * Whether to look through the attempts now. Under a backlog, that must not add to the overload.
   */
  boolean beginSearch(List<Remote> nodes, long now) {
    long attempts = 0;
    boolean trouble = false;
    for (Remote node : nodes) {
      attempts += node.load();
      trouble |= node.isSilent() || isStalled(node, now);
    }
    if (!enabled
        || !(trouble || credit >= READS_PER_HEDGE)
        || now - searchedAt < attempts * SEARCH_GAP_NANOS_PER_ATTEMPT) {
      return false;
    }
    searchedAt = now;
    return true;
  }

  /** Whether an attempt older than {@link #delayNanos} should get a second one. */
  boolean wants(Attempt attempt, long now) {
    Call call = attempt.call;
    if (call.done || !call.isRead() || call.node != null || call.liveAttempts > 1) {
      return false;
    }
    Remote node = attempt.link.remote;
    return node.isSilent()
        || (call.isPrompt() && (isStalled(node, now) || credit >= READS_PER_HEDGE));
  }

  /** Charges for a hedge. Leaving a stalled node is free, as that node does no work meanwhile. */
  void onHedged(Attempt attempt, long now) {
    if (!isStalled(attempt.link.remote, now)) {
      credit = Math.max(0, credit - READS_PER_HEDGE);
    }
  }
}
