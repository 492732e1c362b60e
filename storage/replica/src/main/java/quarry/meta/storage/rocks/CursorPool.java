package quarry.meta.storage.rocks;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;
import org.rocksdb.Snapshot;
import quarry.meta.namespace.store.StoreCursor;

/** Idle cursors. Any thread may take and give back. */
final class CursorPool {
  /** More than a node has reading threads. */
  private static final int MAX_IDLE = 64;

  private final RocksDB db;

  /** A read-only database never changes, and cannot refresh an iterator for another use. */
  private final boolean readOnly;

  /**
   * The last one used comes first, since its memory is likeliest to be in the processor's cache.
   */
  private final Deque<RocksCursor> idle = new ArrayDeque<>();

  CursorPool(RocksDB db, boolean readOnly) {
    this.db = db;
    this.readOnly = readOnly;
  }

  StoreCursor take(@Nullable Snapshot snapshot, byte[] from, byte[] to) {
    RocksCursor cursor = poll();
    if (cursor == null) {
      cursor = new RocksCursor(db, this);
    }
    cursor.start(readOnly ? null : snapshot, from, to);
    return cursor;
  }

  void giveBack(RocksCursor cursor) {
    synchronized (this) {
      if (!readOnly && idle.size() < MAX_IDLE) {
        idle.push(cursor);
        return;
      }
    }
    cursor.destroy();
  }

  /** Lets go of the write buffers and files that idle cursors last saw. */
  void clear() {
    for (RocksCursor cursor = poll(); cursor != null; cursor = poll()) {
      cursor.destroy();
    }
  }

  private synchronized @Nullable RocksCursor poll() {
    return idle.poll();
  }
}
