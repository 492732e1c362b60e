package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Pays for the hedges and dials that a client adds because answers are late. Without it, a crowd of
 * clients would keep an overload going by that traffic alone.
 *
 * <p>An answer earns a tenth of a token, which expires in about ten seconds, and twenty seconds
 * earn a whole one. However few its answers, a client can save one. See journal/retry-budget.md.
 */
final class RetryBudget {
  private static final double TOKENS_PER_ANSWER = 0.1;
  private static final double NANOS_PER_TOKEN = SECONDS.toNanos(20);
  private static final double EXPIRY_NANOS = SECONDS.toNanos(10);

  /** About all the reads that one node may owe. */
  private static final int MAX_SAVED = 4000;

  private static final int MAX_SPARE = 400;

  private double saved;
  private double spent;
  private long polledAt;

  RetryBudget(long now) {
    polledAt = now;
  }

  void poll(long now) {
    saved *= Math.exp((polledAt - now) / EXPIRY_NANOS);
    spent = Math.max(0, spent - (now - polledAt) / NANOS_PER_TOKEN);
    polledAt = now;
  }

  void onAnswered() {
    saved = Math.min(MAX_SAVED, saved + TOKENS_PER_ANSWER);
    spent = Math.max(0, spent - TOKENS_PER_ANSWER);
  }

  /** Whether it can pay for leaving a node that has stalled. */
  boolean hasToken() {
    return spent + 1 <= Math.max(1, saved);
  }

  /** Whether it can pay for what only saves a little time, and keep enough for a stall. */
  boolean hasSpare() {
    return spent + 2 <= Math.min(MAX_SPARE, saved / 2);
  }

  /** What costs more than the client has is paid off later. */
  boolean trySpend(int tokens) {
    boolean allowed = hasToken();
    spent += allowed ? tokens : 0;
    return allowed;
  }
}
