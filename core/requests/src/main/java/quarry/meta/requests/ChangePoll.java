package quarry.meta.requests;

import static quarry.meta.protocol.wire.ErrorCode.OK;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import quarry.meta.namespace.ChangeFilter;
import quarry.meta.protocol.LogPosition;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Reply;

/**
 * One request for changes, on its way through a {@link ChangeFeed}.
 *
 * @param request its cursor moves past entries that are known to hold nothing for the reader
 * @param loop the event loop of the reader's connection
 * @param endTurn gives back the places that it holds while its page is built
 */
record ChangePoll(
    ReadChanges request,
    ChangeFilter filter,
    String credential,
    Consumer<Reply> done,
    Executor loop,
    long deadlineNanos,
    Runnable endTurn) {
  long afterIndex() {
    return request.getAfterIndex();
  }

  LogPosition cursor() {
    return LogPosition.ofHash(request.getAfterIndex(), request.getAfterHash());
  }

  boolean isDue(long nowNanos) {
    return nowNanos - deadlineNanos >= 0;
  }

  /** Whether it would rather wait on than get a page in which its filter leaves nothing. */
  boolean awaitsMatch(long nowNanos) {
    return !filter.passesEverything() && !isDue(nowNanos);
  }

  ChangePoll movedTo(long index, long hash) {
    ReadChanges moved =
        request.toBuilder().clearSinceMs().setAfterIndex(index).setAfterHash(hash).build();
    return new ChangePoll(moved, filter, credential, done, loop, deadlineNanos, endTurn);
  }

  /** Its page will say that it is from a detached log. */
  ChangePoll detached() {
    Consumer<Reply> marking =
        reply -> done.accept(reply.toBuilder().setDetached(reply.getError() == OK).build());
    return new ChangePoll(request, filter, credential, marking, loop, deadlineNanos, endTurn);
  }

  ChangePoll holding(Runnable giveBack) {
    return withEndTurn(
        () -> {
          endTurn.run();
          giveBack.run();
        });
  }

  /** Ends its turn without a reply. */
  ChangePoll released() {
    endTurn.run();
    return withEndTurn(() -> {});
  }

  void finish(Reply reply) {
    done.accept(reply);
    endTurn.run();
  }

  private ChangePoll withEndTurn(Runnable other) {
    return new ChangePoll(request, filter, credential, done, loop, deadlineNanos, other);
  }
}
