package quarry.meta.requests;

import java.util.function.Consumer;
import quarry.meta.protocol.budget.ConnectionBudget;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** A call that has a budget and no connection. */
final class HandCall extends Call {
  private final Consumer<Reply> done;

  HandCall(Request request, ConnectionBudget budget, Consumer<Reply> done) {
    super(request, budget, null);
    this.done = done;
  }

  @Override
  protected boolean isOnLoop() {
    return true;
  }

  @Override
  protected void executeOnLoop(Runnable task) {
    task.run();
  }

  @Override
  protected void send(Reply reply) {
    done.accept(reply);
  }
}
