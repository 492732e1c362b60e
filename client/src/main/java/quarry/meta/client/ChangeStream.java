package quarry.meta.client;

import java.time.Duration;
import java.util.List;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * Every change after a cursor, in log order, with no gap and no repeat, from whichever listeners
 * are up. Holds nothing on any node. For one thread at a time.
 */
public final class ChangeStream {
  /** Each goes to a random listener. One that has just copied a checkpoint has a very short log. */
  private static final int TRIES_IF_COMPACTED = 10;

  private final Scope scope;
  private final AsyncSession calls;
  private long index;
  private long newestIndex;

  ChangeStream(Scope session, Cursor start) {
    this.scope = session.startingAt(start.clusterId(), 0);
    this.calls = new AsyncSession(scope);
    this.index = start.index();
  }

  /**
   * Returns the next whole entries, waiting up to {@code wait} for one. The cursor may advance even
   * if there are none. After a failure it has not moved.
   *
   * @throws QuarryException with CURSOR_COMPACTED if the changes have left the log; start again
   *     from a {@link Snapshot}
   */
  public List<ChangeEntry> next(Duration wait) {
    Indexed<ChangePage> page = fetch(wait);
    index = Math.max(index, page.value().getLastIndex());
    newestIndex = Math.max(newestIndex, page.index());
    return page.value().getEntriesList();
  }

  private Indexed<ChangePage> fetch(Duration wait) {
    for (int tries = 1; ; tries++) {
      try {
        return scope.await(() -> calls.readChanges(index, wait));
      } catch (QuarryException e) {
        if (e.code() != ErrorCode.CURSOR_COMPACTED || tries == TRIES_IF_COMPACTED) {
          throw e;
        }
      }
    }
  }

  /** The position behind the entries returned so far. */
  public Cursor cursor() {
    return scope.cursorAt(index);
  }

  /** How many log entries the stream was behind at its last read. */
  public long lag() {
    return Math.max(0, newestIndex - index);
  }
}
