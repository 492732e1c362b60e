package quarry.meta.client;

import java.time.Duration;
import java.util.List;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;

/**
 * Every change after a cursor, in log order, with no gap and no repeat, from whichever listeners
 * are up. What it has seen counts as seen by the session that made it. Holds nothing on any node.
 * For one thread at a time.
 */
public final class ChangeStream {
  private final Scope scope;
  private final AsyncSession calls;
  private final boolean fullEntries;
  private long index;
  private long hash;
  private long newestIndex;

  ChangeStream(Scope session, Cursor start, boolean fullEntries) {
    this.fullEntries = fullEntries;
    this.scope = session.within(start);
    this.calls = new AsyncSession(scope);
    this.index = start.index();
    this.hash = start.hash();
  }

  /**
   * Returns the next whole entries, waiting up to {@code wait} for one. The cursor may advance even
   * if there are none. After a failure it has not moved.
   *
   * @throws QuarryException with CURSOR_COMPACTED if the changes have left every node's log; start
   *     again from a {@link Snapshot}. So too with WRONG_CLUSTER, if the cursor is of another
   *     history
   */
  public List<ChangeEntry> next(Duration wait) {
    return nextPage(wait).getEntriesList();
  }

  /** As {@link #next}, with the rest of the page. */
  public ChangePage nextPage(Duration wait) {
    Indexed<ChangePage> page = scope.await(() -> calls.readChanges(index, hash, fullEntries, wait));
    // An older node names no hash, which must not wipe the one for the same index.
    if (page.value().getLastIndex() > index || hash == 0) {
      index = Math.max(index, page.value().getLastIndex());
      hash = page.value().getCursor().getHash();
    }
    newestIndex = Math.max(newestIndex, page.index());
    return page.value();
  }

  /** The position behind the entries returned so far. */
  public Cursor cursor() {
    return scope.cursorAt(index, hash);
  }

  /** The position behind one whole entry that {@link #next} has returned. */
  public Cursor cursorAfter(ChangeEntry entry) {
    return scope.cursorAt(entry.getIndex(), entry.getHash());
  }

  /** How many log entries the stream was behind at its last read. */
  public long lag() {
    return Math.max(0, newestIndex - index);
  }
}
