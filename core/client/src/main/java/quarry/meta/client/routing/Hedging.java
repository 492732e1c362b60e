package quarry.meta.client.routing;

import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a read is slow enough to be sent to a second node as well. "Slow" follows the
 * latencies seen, however long, and every hedge is paid from a budget, so a cluster that is slow
 * everywhere gets little more work than it was asked for.
 */
final class Hedging {
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** A read is slow at this multiple of the recent mean. */
  private static final int SLOW_FACTOR = 3;

  /** The mean covers about the last 256 reads. */
  private static final int MEAN_SHIFT = 8;

  /** Where reads take much the same time, a straggler shows sooner. TCP uses the same multiple. */
  private static final int DEVIATIONS = 4;

  /** The deviation covers about 2,000 reads, since those of one burst all take about as long. */
  private static final int DEVIATION_SHIFT = 11;

  /** Some twenty times what it costs to look at an attempt. */
  private static final long SEARCH_GAP_NANOS_PER_ATTEMPT = 500;

  /** For reads that are slow on a node that is working. A loss of 1% of packets delays about 4%. */
  private final Budget stragglers = new Budget(20, 200);

  /** Saved up for a node that stops, with all that it then holds. */
  private final Budget rescues = new Budget(25, 4000);

  private final boolean enabled;
  private long meanNanos = MIN_DELAY_NANOS;
  private long deviationNanos = MIN_DELAY_NANOS;
  private long searchedAt;

  Hedging(boolean enabled, long now) {
    this.enabled = enabled;
    this.searchedAt = now;
  }

  void onAnswered(long latencyNanos) {
    // A few reads that sat out an election should not make the next failure slow to notice.
    long error = Math.min(latencyNanos, 2 * delayNanos()) - meanNanos;
    meanNanos += error >> MEAN_SHIFT;
    deviationNanos += (Math.abs(error) - deviationNanos) >> DEVIATION_SHIFT;
    stragglers.earn();
    rescues.earn();
  }

  /** How long a slow read takes says nothing of the quick ones. */
  void onSlowReadAnswered() {
    rescues.earn();
  }

  /** Over all nodes. */
  long meanNanos() {
    return meanNanos;
  }

  long delayNanos() {
    return Math.max(MIN_DELAY_NANOS, meanNanos * SLOW_FACTOR);
  }

  /**
   * A node is slow if its mean is nearly as long as a slow read, at which its samples are capped.
   */
  long slowNodeNanos() {
    return delayNanos() * 2 / 3;
  }

  /** When a read gets a second attempt: once it is slow, or sooner if it is clearly unusual. */
  long hedgeAfterNanos() {
    long unusual = meanNanos + Math.max(DEVIATIONS * deviationNanos, meanNanos / 2);
    return Math.min(delayNanos(), Math.max(MIN_DELAY_NANOS, unusual));
  }

  /** Whether the node has answered nothing for as long as makes a read slow, or has hung. */
  boolean isStalled(Remote node, long now) {
    return node.stallNanos(now) > delayNanos() || node.isHung(now);
  }

  /**
   * Whether to look through the attempts now. Under a backlog, that must not add to the overload.
   */
  boolean beginSearch(List<Remote> nodes, long now) {
    long attempts = 0;
    boolean affordable = false;
    for (Remote node : nodes) {
      attempts += node.load();
      affordable |= budgetFor(node, now).allowsOne();
    }
    if (!enabled || !affordable || now - searchedAt < attempts * SEARCH_GAP_NANOS_PER_ATTEMPT) {
      return false;
    }
    searchedAt = now;
    return true;
  }

  /** Whether an attempt older than {@link #hedgeAfterNanos} should get another beside it. */
  boolean wants(Attempt attempt, long now) {
    Call call = attempt.call;
    boolean isOverdue = attempt.checkOverdue(now);
    // In a search, a hedge that finds nothing would ask the slow node for the same page again.
    if (call.done || !call.isRead() || call.node != null || call.search != null) {
      return false;
    }
    Remote node = attempt.link.remote;
    if (isOverdue && !attempt.hedged) {
      return budgetFor(node, now).allowsOne();
    }
    // Nodes that stop together all look well at first, so a hedge can need one of its own.
    if (call.liveAttempts > 1 && (attempt.hedged || !node.isSilent())) {
      return false;
    }
    return (call.isPrompt() || node.isSilent()) && budgetFor(node, now).allowsOne();
  }

  void onHedged(Attempt attempt, long now) {
    attempt.hedged = true;
    budgetFor(attempt.link.remote, now).spend();
  }

  private Budget budgetFor(Remote node, long now) {
    return node.isSilent() || isStalled(node, now) ? rescues : stragglers;
  }

  private static final class Budget {
    private final int readsPerHedge;
    private final int maxCredit;
    private int credit;

    Budget(int readsPerHedge, int maxSavedHedges) {
      this.readsPerHedge = readsPerHedge;
      this.maxCredit = readsPerHedge * maxSavedHedges;
      this.credit = maxCredit;
    }

    void earn() {
      credit = Math.min(maxCredit, credit + 1);
    }

    boolean allowsOne() {
      return credit >= readsPerHedge;
    }

    void spend() {
      credit -= readsPerHedge;
    }
  }
}
