package quarry.meta.protocol.budget;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Where the reply to a caller's request goes. A reply that is built on the connection's thread is
 * charged afterwards, and replaced by a refusal if it does not fit. One that is built elsewhere,
 * where many can be under way at once, must have its room first: see {@link #reserve}.
 */
public abstract class BudgetedCall implements Consumer<Reply> {
  /** What held when a read arrived, and must still hold when its answer leaves. */
  public interface Condition {
    Condition NONE = () -> null;

    /** Returns the refusal to send in place of the answer, or null. */
    @Nullable Reply objection();
  }

  private final ConnectionBudget budget;
  private long reserved;
  private Condition authorized = Condition.NONE;
  private Condition current = Condition.NONE;

  protected BudgetedCall(ConnectionBudget budget) {
    this.budget = budget;
  }

  /** Whether the request's reply is one to {@link #reserve} for. */
  public static boolean needsRoom(Request request) {
    return Costs.ofLargestReply(request) > 0;
  }

  /** Has a read's answer depend on the caller's credential. Called on the connection's thread. */
  public final void requireAuthorized(Condition condition) {
    authorized = condition;
  }

  /** Has a read's answer depend on the node's lag. Called on the connection's thread. */
  public final void requireCurrent(Condition condition) {
    current = condition;
  }

  /** Tells callers apart. It is empty where there are no credentials. */
  public final String credential() {
    return budget.credential();
  }

  /** Whether the connection has closed, so that any work on the reply is wasted. Any thread. */
  public final boolean isAbandoned() {
    return budget.isClosed();
  }

  /**
   * As {@link #isAbandoned}, but a front end that can also tells of a close that the connection's
   * thread has yet to read. That may cost a system call. Any thread.
   */
  public boolean hasCallerGone() {
    return isAbandoned();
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

  /**
   * Passes the reply to {@link #send}. Every route ends here, however long it has waited for a
   * check, a worker or the disk. Called on the connection's thread.
   */
  protected final void finish(Reply answer) {
    Reply reply = judge(answer);
    if (reserved == 0) {
      send(reply);
    } else {
      budget.useReservation(reserved, () -> send(reply));
    }
  }

  private Reply judge(Reply answer) {
    if (answer.getError() == ErrorCode.UNAVAILABLE) {
      return answer;
    }
    Reply objection = authorized.objection();
    if (objection == null) {
      objection = current.objection();
    }
    return objection == null ? answer : objection;
  }

  /** Takes the reply's bytes from {@link ConnectionBudget#replies}, and writes it. */
  protected abstract void send(Reply reply);
}
