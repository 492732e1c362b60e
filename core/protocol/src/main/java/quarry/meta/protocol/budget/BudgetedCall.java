package quarry.meta.protocol.budget;

import java.util.function.Consumer;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Where the reply to a caller's request goes. A reply that is built on the connection's thread is
 * charged afterwards, and replaced by a refusal if it does not fit. One that is built elsewhere,
 * where many can be under way at once, must have its room first: see {@link #reserve}.
 */
public abstract class BudgetedCall implements Consumer<Reply> {
  private final ConnectionBudget budget;
  private long reserved;

  protected BudgetedCall(ConnectionBudget budget) {
    this.budget = budget;
  }

  /** Whether the request's reply is one to {@link #reserve} for. */
  public static boolean needsRoom(Request request) {
    return Costs.ofLargestReply(request) > 0;
  }

  /** Whether the connection has closed, so that any work on the reply is wasted. */
  public final boolean isAbandoned() {
    return budget.isClosed();
  }

  /**
   * Runs {@code build} once there is room for the request's largest reply, or else gives {@code
   * done} a refusal. Called on the connection's thread, at most once.
   */
  public final void reserve(Request request, Runnable build, Consumer<Reply> done) {
    long bytes = budget.limitReservation(Costs.ofLargestReply(request));
    budget.reserve(
        bytes,
        () -> {
          reserved = bytes;
          build.run();
        },
        () -> done.accept(budget.refusal()));
  }

  /** Passes the reply to {@link #send}. Called on the connection's thread. */
  protected final void finish(Reply reply) {
    if (reserved == 0) {
      send(reply);
    } else {
      budget.useReservation(reserved, () -> send(reply));
    }
  }

  /** Takes the reply's bytes from {@link ConnectionBudget#replies}, and writes it. */
  protected abstract void send(Reply reply);
}
