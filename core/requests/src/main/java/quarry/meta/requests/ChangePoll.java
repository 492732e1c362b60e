package quarry.meta.requests;

import java.util.concurrent.Executor;
import java.util.function.Consumer;
import quarry.meta.consensus.history.Lineage;
import quarry.meta.namespace.ChangeFilter;
import quarry.meta.protocol.LogPosition;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Reply;

/**
 * One request for changes, on its way through a {@link ChangeFeed}.
 *
 * @param request its cursor moves past entries that are known to hold nothing for the reader
 * @param seen the index and era that the reader has named
 * @param loop the event loop of the reader's connection
 * @param endTurn gives back the places that it holds while its page is built
 */
record ChangePoll(
    ReadChanges request,
    LogPosition seen,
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
    long era = seen.index() == request.getAfterIndex() ? seen.era() : LogPosition.UNKNOWN;
    return new LogPosition(
        LogPosition.UNKNOWN, request.getAfterIndex(), era, request.getAfterHash());
  }

  /**
   * The cursor, with the only era that it can have if it names none. Archives and mirrors store
   * only a history and a hash. The hash of a reader that includes detached entries may be of any
   * log.
   */
  LogPosition cursorIn(Lineage lineage) {
    LogPosition cursor = cursor();
    boolean wasCommittedInHistory =
        cursor.hash() != LogPosition.UNKNOWN
            && !request.getIncludeDetached()
            && seen.historyId() != LogPosition.UNKNOWN
            && seen.historyId() == lineage.historyId();
    return cursor.era() == LogPosition.UNKNOWN && wasCommittedInHistory
        ? new LogPosition(
            cursor.historyId(), cursor.index(), lineage.onlyEraAt(cursor.index()), cursor.hash())
        : cursor;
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
    return new ChangePoll(moved, seen, filter, credential, done, loop, deadlineNanos, endTurn);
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
    return new ChangePoll(request, seen, filter, credential, done, loop, deadlineNanos, other);
  }
}
