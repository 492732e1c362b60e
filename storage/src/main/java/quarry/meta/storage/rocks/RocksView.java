package quarry.meta.storage.rocks;

import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Snapshot;
import quarry.meta.namespace.store.Cursor;
import quarry.meta.namespace.store.StoreView;

/** A RocksDB snapshot. */
final class RocksView implements StoreView {
  /**
   * One get in this many adds its block to the block cache, if there is one. Blocks that many gets
   * need soon arrive, and the rest do not push out the small upper levels that every cursor reads.
   */
  private static final int GETS_PER_CACHED_BLOCK = 8;

  private final RocksDB db;
  private final CursorPool cursors;
  private final Snapshot snapshot;
  private final ReadOptions caching;
  private final ReadOptions passing;

  RocksView(RocksDB db, CursorPool cursors) {
    this.db = db;
    this.cursors = cursors;
    this.snapshot = db.getSnapshot();
    this.caching = new ReadOptions().setSnapshot(snapshot);
    this.passing = new ReadOptions().setSnapshot(snapshot).setFillCache(false);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      boolean cache = ThreadLocalRandom.current().nextInt(GETS_PER_CACHED_BLOCK) == 0;
      return db.get(cache ? caching : passing, key);
    } catch (RocksDBException e) {
      throw RocksStore.failure("read", e);
    }
  }

  @Override
  public Cursor cursor(byte[] from, byte[] to) {
    return cursors.take(snapshot, from, to);
  }

  @Override
  public void close() {
    caching.close();
    passing.close();
    db.releaseSnapshot(snapshot);
  }
}
