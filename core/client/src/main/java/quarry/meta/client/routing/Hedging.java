package quarry.meta.client.routing;

import java.util.concurrent.TimeUnit;

/**
 * Decides when a read is slow enough to be sent to a second node as well. "Slow" follows the
 * latencies seen, however long, and hedges are paid from the {@link RetryBudget}, so a cluster that
 * is slow everywhere gets little more work than it was asked for.
 */
final class Hedging {
  private static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** A read is slow at this multiple of the recent mean. */
  private static final int SLOW_FACTOR = 3;

  /** The mean covers about this many reads, or fewer if they are spread over a longer time. */
  private static final int MOST_SAMPLES = 256;

  private static final int FEWEST_SAMPLES = 3;
  private static final long MEAN_OVER_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Where reads take much the same time, a straggler shows sooner. TCP uses the same multiple. */
  private static final int DEVIATIONS = 4;

  /** The deviation covers about 2,000 reads, since those of one burst all take about as long. */
  private static final int DEVIATION_SHIFT = 11;

  /** Longer than a healthy read, so a working node gets no pings. */
  private static final long MIN_QUIET_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final long BUSY_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MAX_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The listeners and followers at which a small client may be refused in turn. */
  private static final int NODES_TRIED = 8;

  /** Some twenty times what it costs to look at an attempt. */
  private static final long SEARCH_GAP_NANOS_PER_ATTEMPT = 500;

  /** So at most 5% of reads are hedged at working nodes. A loss of 1% of packets delays 4%. */
  private static final int STRAGGLER_TOKENS = 2;

  final RetryBudget budget;
  private final boolean enabled;
  private long meanNanos = MIN_DELAY_NANOS;
  private long deviationNanos = MIN_DELAY_NANOS;
  private long gapNanos = MAX_GAP_NANOS;
  private long searchedAt;
  private long answeredAt;
  private boolean hasAnswers;

  Hedging(boolean enabled, RetryBudget budget, long now) {
    this.enabled = enabled;
    this.budget = budget;
    this.searchedAt = now;
    this.answeredAt = now;
  }

  void onAnswered(long latencyNanos, long now) {
    // A few reads that sat out an election should not make the next failure slow to notice.
    long error = Math.min(latencyNanos, 2 * delayNanos()) - meanNanos;
    long samples = MEAN_OVER_NANOS / Math.max(1, now - answeredAt);
    meanNanos += error / Math.max(FEWEST_SAMPLES, Math.min(MOST_SAMPLES, samples));
    gapNanos += (Math.min(now - answeredAt, MAX_GAP_NANOS) - gapNanos) / 4;
    answeredAt = now;
    hasAnswers = true;
    deviationNanos += (Math.abs(error) - deviationNanos) >> DEVIATION_SHIFT;
  }

  /** Whether some node has just answered a read. */
  boolean areReadsAnswered(long now) {
    return gapNanos < BUSY_GAP_NANOS && now - answeredAt < BUSY_GAP_NANOS;
  }

  /**
   * How long to leave an overloaded node alone. A crowd of small clients is then refused about as
   * often as it is answered, and no more.
   */
  long overloadPauseNanos() {
    boolean isSmall = hasAnswers && NODES_TRIED * gapNanos > MIN_QUIET_NANOS;
    return isSmall ? Math.min(NODES_TRIED * gapNanos, MAX_GAP_NANOS) : 0;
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

  /**
   * How long a node may owe replies and be quiet before it is pinged. Pings could double the
   * packets of a crowd of small clients, so those wait longer, by about half their gap between
   * answers.
   */
  long quietNanos(Remote node) {
    long late = Math.max(MIN_QUIET_NANOS, Math.max(delayNanos(), node.excusedNanos()));
    return late + (node.owedReads() > 0 ? Math.max(0, gapNanos - BUSY_GAP_NANOS) / 2 : 0);
  }

  /** Whether the node has answered nothing for as long as makes a read slow, or has hung. */
  boolean isStalled(Remote node, long now) {
    return node.stallNanos(now) > delayNanos() || node.isHung(now);
  }

  /**
   * Whether to look through the attempts now. Under a backlog, that must not add to the overload.
   */
  boolean beginSearch(long attempts, long now) {
    if (!enabled || now - searchedAt < attempts * SEARCH_GAP_NANOS_PER_ATTEMPT) {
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
    // Nodes that stop together all look well at first, so a hedge can need one of its own.
    boolean hasFailed = isOverdue || attempt.link.remote.isSilent();
    boolean isAlone = call.liveAttempts == 1;
    int price = priceOf(attempt, now);
    return (isAlone ? hasFailed || call.isPrompt() : hasFailed && !attempt.hedged)
        && (price == STRAGGLER_TOKENS ? budget.hasSpare() : price == 0 || budget.hasToken());
  }

  void onHedged(Attempt attempt, long now) {
    budget.trySpend(priceOf(attempt, now));
    attempt.hedged = true;
  }

  /** A read leaves a node that is silent or has hung for nothing, unless load may be the cause. */
  private int priceOf(Attempt attempt, long now) {
    Remote node = attempt.link.remote;
    if (node.isSilent() || (attempt.overdue && attempt.isUnexplained() && !node.hasBacklog())) {
      return 0;
    }
    return isStalled(node, now) ? 1 : STRAGGLER_TOKENS;
  }
}
