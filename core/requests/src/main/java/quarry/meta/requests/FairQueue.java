package quarry.meta.requests;

import java.util.function.Consumer;
import quarry.meta.consensus.check.ReadGate;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.budget.BudgetedCall;
import quarry.meta.protocol.wire.Reply;

/** The way to some workers, by way of each read's {@link FairShare}. Called on the read's loop. */
public final class FairQueue implements Consumer<Read> {
  static final Reply ABANDONED = Replies.unavailable("the caller has gone");

  private final ReadGate gate;
  private final Consumer<Read> workers;

  public FairQueue(ReadGate gate, Consumer<Read> workers) {
    this.gate = gate;
    this.workers = workers;
  }

  @Override
  public void accept(Read read) {
    FairShare share = read.share();
    if (share == null) {
      pass(read, false);
    } else {
      share.submit(read, this);
    }
  }

  /** Many workers build replies at once, so a large one must have its room first. */
  void pass(Read read, boolean wasHeld) {
    BudgetedCall call = read.call();
    if (call != null && call.isAbandoned()) {
      read.done().accept(ABANDONED);
    } else if (call != null && BudgetedCall.needsRoom(read.request())) {
      call.reserve(read.request(), () -> start(read, true), read.done());
    } else {
      start(read, wasHeld);
    }
  }

  /** A read that was held back may have outlasted the node's lag limit. */
  private void start(Read read, boolean wasHeld) {
    if (wasHeld && !gate.isServing()) {
      read.done().accept(Freshness.LAGGING);
    } else {
      workers.accept(read);
    }
  }
}
