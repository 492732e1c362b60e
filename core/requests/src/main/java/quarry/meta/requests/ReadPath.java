package quarry.meta.requests;

import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.check.ReadGate;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.budget.BudgetedCall;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * One loop's way through a read: it is parked until it is fresh enough, and then answered from the
 * log or the store. Called on that loop, except for {@link #wake}.
 */
public final class ReadPath {
  private final ReadGate gate;
  private final ReadRoute store;
  private final ChangeFeed changes;
  private final FairQueue toChanges;
  private final ParkedReads parked;
  private final BudgetedCall.Condition withinLagLimit;

  /**
   * Makes a path with no read in it.
   *
   * @param requestCheck tells the replica that a read is waiting
   */
  public ReadPath(
      Loop loop,
      ReadGate gate,
      Runnable requestCheck,
      ReadRoute store,
      ChangeFeed changes,
      RequestCounters counters) {
    this.gate = gate;
    this.withinLagLimit = () -> gate.isServing() ? null : Freshness.LAGGING;
    this.store = store;
    this.changes = changes;
    this.toChanges = new FairQueue(gate, read -> changes.read(read.request(), read.done(), loop));
    this.parked = new ParkedReads(loop, gate, requestCheck, this::serve, counters);
  }

  /** Takes a valid read. Its reply may come on any thread. */
  public void read(Request request, Consumer<Reply> done) {
    read(request, done, null);
  }

  /** The same, with a timer that passes the reply on to {@code done}. */
  public void read(Request request, Consumer<Reply> done, @Nullable ReadTimer timer) {
    FairShare share = done instanceof FairShare.Caller caller ? caller.share() : null;
    BudgetedCall call = done instanceof BudgetedCall budgeted ? budgeted : null;
    if (call != null) {
      call.requireCurrent(withinLagLimit);
    }
    parked.admit(
        new Read(
            request,
            timer == null ? done : timer,
            Freshness.ticketFor(request, gate),
            share,
            call));
  }

  /** Called on the core thread when the gate has moved. */
  public void wake() {
    parked.wake();
  }

  private void serve(Read admitted) {
    Request request = admitted.request();
    if (admitted.done() instanceof ReadTimer timer) {
      timer.onFresh();
    }
    if (HistoryGuard.differ(request, gate)) {
      admitted.done().accept(HistoryGuard.OTHER);
      return;
    }
    Read read =
        HistoryGuard.isAsked(request, gate)
            ? admitted.replyingTo(HistoryGuard.telling(request, gate, admitted.done()))
            : admitted;
    switch (request.getOperationCase()) {
      case READ_INDEX -> read.done().accept(Replies.ok(gate.appliedIndex()));
      case READ_CHANGES -> toChanges.accept(read);
      case OPEN_PIN -> store.answer(read.replyingTo(reply -> finishPin(reply, read.done())));
      default -> store.answer(Freshness.mayBeBehind(request) ? guarded(read) : read);
    }
  }

  private void finishPin(Reply reply, Consumer<Reply> done) {
    if (reply.getError() == ErrorCode.OK) {
      changes.addCursor(reply, done);
    } else {
      done.accept(reply);
    }
  }

  private static Read guarded(Read read) {
    return read.replyingTo(
        reply ->
            read.done()
                .accept(
                    Objects.requireNonNullElse(Freshness.objection(read.request(), reply), reply)));
  }
}
