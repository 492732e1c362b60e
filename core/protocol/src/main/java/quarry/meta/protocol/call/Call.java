package quarry.meta.protocol.call;

import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.Operation;
import quarry.meta.protocol.Operations;
import quarry.meta.protocol.PlainReads;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.budget.ConnectionBudget;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * A request on its way through a node, with all that it holds and all that its answer depends on.
 * Every path ends in {@link #finish}, which makes the last check of rights and lag, and gives back
 * what the call holds. Used on its connection's event loop, unless a method says otherwise.
 *
 * <p>One call can stand for a {@link #batch} of one connection's reads, and then waits, is charged
 * and is checked once for them all. Its {@link #request} shows only the first of them, so a handler
 * that judges a read by its bucket or key must look at the batch. A refusal with UNAVAILABLE goes
 * to every read. After any other refusal each read starts again alone, and gets its own verdict.
 */
public abstract class Call {
  /** What held when a read arrived, and must still hold when its answer leaves. */
  public interface Condition {
    /** Returns the refusal to send in place of the answer, or null. */
    @Nullable Reply objection();
  }

  /**
   * Adds to a reply, or replaces it, before the last check. For a batch it gets the fields that all
   * replies share, and is run again for each call that was detached from the batch.
   */
  public interface ReplyFilter {
    Reply apply(Call call, Reply reply);
  }

  private static final Reply ABANDONED = Replies.unavailable("the caller has gone");

  private final @Nullable ConnectionBudget budget;
  private final @Nullable FairShare share;
  private Request request;
  private Operation<?> operation;
  private long ticket;
  private @Nullable Condition authorized;
  private @Nullable Condition current;
  private @Nullable ReplyFilter filter;
  private @Nullable Runnable whenFresh;
  private FairShare.@Nullable Window window;
  private long reservedBytes;
  private long heldBytes;
  private boolean isDeferred;
  private boolean holdsInput;

  /**
   * Makes a call that holds nothing yet.
   *
   * @param budget its connection's, if it came on one
   * @param share its connection's, if that can pipeline
   */
  protected Call(Request request, @Nullable ConnectionBudget budget, @Nullable FairShare share) {
    this.request = request;
    this.operation = Operations.of(request);
    this.budget = budget;
    this.share = share;
    if (budget != null && request.hasWrite()) {
      budget.onWrite();
    }
  }

  /** A call that came on no connection. Its reply is passed on by the thread that finishes it. */
  public static Call of(Request request, Consumer<Reply> done) {
    return new LocalCall(request, null, null, done);
  }

  /** The same request, for a handler that has more to wait for before it finishes this call. */
  public final Call subcall(Consumer<Reply> done) {
    return new LocalCall(request, budget, null, done);
  }

  public final Request request() {
    return request;
  }

  public final void setRequest(Request other) {
    request = other;
    operation = Operations.of(other);
  }

  public final Operation<?> operation() {
    return operation;
  }

  /** The reads that it stands for, or null if it is a single request. */
  public @Nullable PlainReads batch() {
    return null;
  }

  /** Takes a read out of the batch, as a call with the same ticket, conditions and filters. */
  public final Call detach(int read) {
    return handOn(newSingle(read));
  }

  /** As {@link #detach}, for the unanswered reads from this one on, as a batch, if any. */
  public final @Nullable Call detachFrom(int read) {
    Call rest = newBatch(read);
    return rest == null ? null : handOn(rest);
  }

  /** Passes on a single call as it is, or else each read of the batch, which thereby ends. */
  public final void split(Consumer<Call> next) {
    PlainReads reads = batch();
    if (reads == null) {
      next.accept(this);
      return;
    }
    for (int read = 0; read < reads.count(); read++) {
      if (!reads.get(read).isDetached) {
        next.accept(detach(read));
      }
    }
    finish(Reply.getDefaultInstance());
  }

  /** Notes that a store could not answer the read in a batch, and need not try that again. */
  public final Call deferred() {
    isDeferred = true;
    return this;
  }

  public final boolean isDeferred() {
    return isDeferred;
  }

  /** How many reads it stands for. */
  public int size() {
    PlainReads reads = batch();
    return reads == null ? 1 : reads.attached();
  }

  /** See {@link Operation#work}. */
  public final int work() {
    PlainReads reads = batch();
    return reads == null ? operation.work(request) : reads.work();
  }

  /** The most that its reply may take, in the form that its caller gets. */
  public long replyBytes() {
    return operation.replyBytes(request);
  }

  /** Tells callers apart. It is empty where there are no credentials. */
  public String credential() {
    return budget == null ? "" : budget.credential();
  }

  public final @Nullable FairShare share() {
    return share;
  }

  /** Whether the connection has closed, so that any work on the reply is wasted. Any thread. */
  public final boolean isAbandoned() {
    return budget != null && budget.isClosed();
  }

  /**
   * As {@link #isAbandoned}, but a front end that can also tells of a close that the connection's
   * loop has yet to read. That may cost a system call. Any thread.
   */
  public boolean hasCallerGone() {
    return isAbandoned();
  }

  /** Has a read's answer depend on the caller's credential. A write's outcome is always told. */
  public final void requireAuthorized(Condition condition) {
    if (!operation.isChange()) {
      authorized = condition;
    }
  }

  /** Has a read wait for the check with this ticket, and its answer depend on the node's lag. */
  public final void requireCurrent(long checkTicket, Condition withinLagLimit) {
    ticket = checkTicket;
    current = withinLagLimit;
  }

  public final long ticket() {
    return ticket;
  }

  /** Filters run in the reverse of the order in which they were added. */
  public final void addFilter(ReplyFilter inner) {
    ReplyFilter outer = filter;
    filter = outer == null ? inner : (call, reply) -> outer.apply(call, inner.apply(call, reply));
  }

  /** Names a task for {@link #onFresh} to run. */
  public final void whenFresh(Runnable task) {
    whenFresh = task;
  }

  /** The read has stopped waiting for its check. */
  public final void onFresh() {
    if (whenFresh != null) {
      whenFresh.run();
    }
  }

  /** Keeps its connection from being read while it waits at a busy loop, or ends that. */
  public final void holdInput(boolean holds) {
    if (share != null && holds != holdsInput) {
      holdsInput = holds;
      share.countAwaitingTurn(holds ? 1 : -1);
    }
  }

  /** Whether {@link #awaitShare} would go on soon. */
  public final boolean hasShareSoon(LongSupplier nanoClock) {
    return share == null || window != null || share.hasPlaceSoon(operation.queue(), nanoClock);
  }

  /** Goes on once the call has a place in its connection's {@link FairShare}, which it keeps. */
  public final void awaitShare(Consumer<Call> next) {
    if (share == null || window != null) {
      next.accept(this);
    } else {
      window = share.windowOf(operation.queue());
      window.enter(this, next);
    }
  }

  /**
   * Goes on once memory is reserved for the largest reply, or else refuses the call. Without this,
   * a reply is charged after it is built, which is safe only if one is built at a time. Called at
   * most once.
   */
  public final void awaitRoom(Consumer<Call> next) {
    ConnectionBudget payer = budget;
    long bytes = payer == null ? 0 : payer.reservationFor(replyBytes());
    if (isAbandoned()) {
      finish(ABANDONED);
    } else if (payer == null || bytes == 0) {
      next.accept(this);
    } else {
      payer.reserve(
          bytes,
          () -> {
            reservedBytes = bytes;
            resume(next);
          },
          () -> finish(payer.refusal()));
    }
  }

  /**
   * Charges its connection for what the call holds besides its request, until it finishes. Only the
   * largest amount named is charged.
   *
   * @return the refusal if there is no room, or else null
   */
  public final @Nullable Reply hold(long bytes) {
    if (budget != null && bytes > heldBytes) {
      if (!budget.requests.take(bytes - heldBytes)) {
        return budget.refusal();
      }
      heldBytes = bytes;
    }
    return null;
  }

  /** Returns the reply with which to end a call that has waited, or null if it should go on. */
  public final @Nullable Reply reasonToStop() {
    return isAbandoned() ? ABANDONED : objection();
  }

  /** Goes on after a wait, unless the answer could no longer be sent. */
  public final void resume(Consumer<Call> next) {
    Reply refusal = reasonToStop();
    if (refusal == null) {
      next.accept(this);
    } else {
      finish(refusal);
    }
  }

  /** Returns the refusal that would now be sent in place of an answer, or null. */
  public final @Nullable Reply objection() {
    Reply objection = authorized == null ? null : authorized.objection();
    return objection != null || current == null ? objection : current.objection();
  }

  /** Ends the call. Called exactly once, within a bounded time, on any thread. */
  public final void finish(Reply answer) {
    if (!isOnLoop()) {
      executeOnLoop(() -> finish(answer));
      return;
    }
    Reply reply = checked(filter == null ? answer : filter.apply(this, answer));
    FairShare.Window place = window;
    long reserved = reservedBytes;
    reset();
    try {
      if (budget == null || reserved == 0) {
        send(reply);
      } else {
        budget.useReservation(reserved, () -> send(reply));
      }
    } finally {
      if (place != null) {
        place.leave(answer.getBody().size());
      }
    }
  }

  private Reply checked(Reply answer) {
    Reply objection = answer.getError() == ErrorCode.UNAVAILABLE ? null : objection();
    return objection == null ? answer : objection;
  }

  private Call handOn(Call part) {
    part.ticket = ticket;
    part.authorized = authorized;
    part.current = current;
    part.filter = filter;
    return part;
  }

  private void reset() {
    holdInput(false);
    isDeferred = false;
    authorized = null;
    current = null;
    filter = null;
    whenFresh = null;
    window = null;
    reservedBytes = 0;
    if (budget != null && heldBytes > 0) {
      budget.requests.give(heldBytes);
      heldBytes = 0;
    }
  }

  /** Makes the call for {@link #detach}. A call that has a batch overrides this and the next. */
  protected Call newSingle(int read) {
    throw new IllegalStateException("the call has no batch");
  }

  /** Makes the call for {@link #detachFrom}. */
  protected @Nullable Call newBatch(int firstRead) {
    throw new IllegalStateException("the call has no batch");
  }

  /** Whether the calling thread is the connection's. */
  protected abstract boolean isOnLoop();

  protected abstract void executeOnLoop(Runnable task);

  /** Takes the reply's bytes from {@link ConnectionBudget#replies}, and writes it. */
  protected abstract void send(Reply reply);
}
