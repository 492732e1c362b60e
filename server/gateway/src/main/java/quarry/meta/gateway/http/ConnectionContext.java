package quarry.meta.gateway.http;

import io.netty.channel.Channel;
import quarry.meta.protocol.RequestHandler;
import quarry.meta.protocol.budget.Account;
import quarry.meta.protocol.budget.ConnectionBudget;

/** What the requests of one connection share, in either version of HTTP. Event loop only. */
final class ConnectionContext {
  /** How long a stopping node waits for a request that the caller may be sending just then. */
  static final long DRAIN_IDLE_MS = 250;

  final Channel channel;
  final ConnectionBudget budget;
  final RequestHandler handler;
  final FrontEnd frontEnd;
  final WriteAge age;

  /** Whether the node is stopping. */
  boolean draining;

  private long inputBytes;
  private Account inputAccount;

  ConnectionContext(
      Channel channel, ConnectionBudget budget, RequestHandler handler, FrontEnd frontEnd) {
    this.channel = channel;
    this.budget = budget;
    this.inputAccount = budget.anonymous;
    this.handler = handler;
    this.frontEnd = frontEnd;
    this.age = new WriteAge(channel);
  }

  /**
   * Sets the memory that undecoded input takes. Closes the connection if there is no room. A client
   * may use the memory for requests too, so that strangers cannot have it closed.
   */
  void holdInput(long bytes) {
    inputAccount.give(inputBytes);
    inputBytes = bytes;
    if (budget.anonymous.grow(bytes)) {
      inputAccount = budget.anonymous;
    } else if (budget.isClient() && budget.requests.grow(bytes)) {
      inputAccount = budget.requests;
    } else {
      inputBytes = 0;
      budget.evict();
    }
  }
}
