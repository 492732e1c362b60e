package quarry.meta.storage.rocks;

import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import quarry.meta.namespace.store.Cursor;

/** A RocksDB iterator. Its upper bound keeps it from wading through deletes beyond the range. */
final class RocksCursor implements Cursor {
  private final Slice upperBound;
  private final ReadOptions options;
  private final RocksIterator iterator;
  private byte @Nullable [] from;
  private byte[] key = {};
  private byte @Nullable [] value;

  RocksCursor(RocksDB db, Snapshot snapshot, byte[] from, byte[] to) {
    this.from = from;
    this.upperBound = new Slice(to);
    this.options = new ReadOptions().setSnapshot(snapshot).setIterateUpperBound(upperBound);
    this.iterator = db.newIterator(options);
  }

  @Override
  public boolean next() {
    if (from != null) {
      return seek(from);
    }
    iterator.next();
    return arrive();
  }

  @Override
  public boolean seek(byte[] target) {
    from = null;
    iterator.seek(target);
    return arrive();
  }

  @Override
  public byte[] keyBuffer() {
    return key;
  }

  @Override
  public int keyLength() {
    return key.length;
  }

  @Override
  public byte[] valueBuffer() {
    if (value == null) {
      value = iterator.value();
    }
    return value;
  }

  @Override
  public int valueLength() {
    return valueBuffer().length;
  }

  @Override
  public void close() {
    iterator.close();
    options.close();
    upperBound.close();
  }

  private boolean arrive() {
    if (iterator.isValid()) {
      key = iterator.key();
      value = null;
      return true;
    }
    try {
      iterator.status();
      return false;
    } catch (RocksDBException e) {
      throw RocksStore.failure("scan", e);
    }
  }
}
