package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Pays for the hedges, pings and dials that a client adds because answers are late. Without it, a
 * crowd of clients would keep an overload going by that traffic alone.
 *
 * <p>An answer earns a tenth of a token, which expires in about ten seconds, and twenty seconds
 * earn a whole one. Only leaving a node that seems to have stopped is free. See
 * journal/retry-budget.md.
 */
final class RetryBudget {
  /** Lets a client that has had few answers leave a node that stops. */
  private static final int RESERVE = 3;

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

  /** Hedges leave enough to ping the nodes, which may show them to be silent. */
  boolean hasForHedge() {
    return has(2 + saved / 10);
  }

  private boolean has(double tokens) {
    return spent + tokens <= RESERVE + saved;
  }

  /**
   * Whether it can pay for what only saves a little time, and keep enough for a node that stops.
   */
  boolean hasSpare() {
    return spent < Math.min(MAX_SPARE, saved / 2);
  }

  void spend(int tokens) {
    spent += tokens;
  }

  boolean trySpend(int tokens) {
    boolean allowed = has(tokens);
    spent += allowed ? tokens : 0;
    return allowed;
  }
}
