package quarry.meta.protocol.budget;

import java.util.concurrent.atomic.LongAdder;

/**
 * One node's budget. Requests and replies draw on separate pools, since a request that is waiting
 * for its reply's room could otherwise be holding that room. Thread-safe.
 */
public final class Budget {
  final Pool requests;
  final Pool replies;
  final Pool anonymous;
  final ConnectionTable table;
  final LongAdder refusals = new LongAdder();
  final LongAdder evictions = new LongAdder();
  private final BudgetLimits limits;

  public Budget(BudgetLimits limits) {
    this.limits = limits;
    this.requests = new Pool(limits.requestBytes());
    this.replies = new Pool(limits.replyBytes());
    this.anonymous = new Pool(limits.anonymousBytes());
    this.table = new ConnectionTable(limits);
  }

  /**
   * Takes in a new connection, and closes another if it must.
   *
   * @param address the machine that it comes from, without the port
   */
  public ConnectionBudget open(String address, ConnectionBudget.Host host) {
    ConnectionBudget connection = new ConnectionBudget(this, address, host);
    table.addStranger(connection, address);
    return connection;
  }

  /**
   * Gives out no more than about these bytes in all, until the next call. What is held stays, and a
   * write's outcome is still sent. A caller that goes short is told to try again.
   */
  public void limitTo(long bytes) {
    double share = Math.min(1, (double) bytes / limits.bytes());
    requests.limitTo(share);
    replies.limitTo(share);
  }

  public BudgetLimits limits() {
    return limits;
  }

  /** Apart from the connections' allowances. */
  public long usedBytes() {
    return requests.used() + replies.used() + anonymous.used();
  }

  public int connections() {
    return table.size();
  }

  /** Requests and connections that were turned away. */
  public long refusals() {
    return refusals.sum();
  }

  /** Connections and streams that were closed for being slow, or to make room. */
  public long evictions() {
    return evictions.sum();
  }
}
