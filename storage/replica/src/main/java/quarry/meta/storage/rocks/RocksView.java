package quarry.meta.storage.rocks;

import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;

/** A RocksDB snapshot. */
final class RocksView implements StoreView {
  private final RocksDB db;
  private final CursorPool cursors;
  private final Snapshot snapshot;
  private final ReadOptions options;

  RocksView(RocksDB db, CursorPool cursors) {
    this.db = db;
    this.cursors = cursors;
    this.snapshot = db.getSnapshot();
    // The cache is for indexes; see IndexMemory. The system caches rows, and compressed.
    this.options = new ReadOptions().setSnapshot(snapshot).setFillCache(false);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      return db.get(options, key);
    } catch (RocksDBException e) {
      throw RocksStore.failure("read", e);
    }
  }

  @Override
  public StoreCursor cursor(byte[] from, byte[] to) {
    return cursors.take(snapshot, from, to);
  }

  @Override
  public void close() {
    options.close();
    db.releaseSnapshot(snapshot);
  }
}
