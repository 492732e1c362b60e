package quarry.meta.requests;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.budget.BudgetedCall;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * A read on its way through a node.
 *
 * @param done takes the reply, once, on any thread
 * @param ticket the check that it waits for
 * @param share its connection's, if that can pipeline
 * @param call where to reserve room for its reply, if it came on a connection
 */
public record Read(
    Request request,
    Consumer<Reply> done,
    long ticket,
    @Nullable FairShare share,
    @Nullable BudgetedCall call) {
  /** Whether the caller has left so many replies unread that it should get no more for now. */
  public boolean isCallerBackedUp() {
    return share != null && !share.isWritable();
  }

  /** The same read, with its reply going elsewhere. */
  public Read replyingTo(Consumer<Reply> other) {
    return new Read(request, other, ticket, share, call);
  }
}
