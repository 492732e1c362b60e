package quarry.meta.storage.rocks;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ByteBufferGetStatus;
import org.rocksdb.Range;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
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

  long sequence() {
    return snapshot.getSequenceNumber();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      return db.get(options, key);
    } catch (RocksDBException e) {
      throw RocksStore.failure("read", e);
    }
  }

  /**
   * Asks each table about all keys at once. The binding's plain {@code multiGetAsList} would report
   * a row that cannot be read as absent, so this one only learns which keys certainly are.
   */
  @Override
  public byte[] @Nullable [] getAll(List<byte[]> keys) {
    byte[] @Nullable [] values = new byte[keys.size()][];
    if (keys.isEmpty()) {
      return values;
    }
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer all =
          arena.allocate(1 + keys.stream().mapToLong(key -> key.length).sum()).asByteBuffer();
      ByteBuffer ignored = all.slice(0, 1);
      all.position(1);
      List<ByteBuffer> direct = new ArrayList<>(keys.size());
      for (byte[] key : keys) {
        direct.add(all.slice(all.position(), key.length));
        all.put(key);
      }
      List<ByteBufferGetStatus> found =
          db.multiGetByteBuffers(options, direct, Collections.nCopies(keys.size(), ignored));
      for (int i = 0; i < values.length; i++) {
        values[i] = found.get(i).status.getCode() == Status.Code.NotFound ? null : get(keys.get(i));
      }
      return values;
    } catch (RocksDBException e) {
      throw RocksStore.failure("read", e);
    }
  }

  @Override
  public StoreCursor cursor(byte[] from, byte[] to) {
    return cursors.take(snapshot, from, to);
  }

  /** In bytes, and of the store as it is now. */
  @Override
  public long weigh(byte[] from, byte[] to) {
    try (Slice start = new Slice(from);
        Slice end = new Slice(to)) {
      return db.getApproximateSizes(
              List.of(new Range(start, end)),
              SizeApproximationFlag.INCLUDE_FILES,
              SizeApproximationFlag.INCLUDE_MEMTABLES)[0];
    }
  }

  @Override
  public void close() {
    options.close();
    db.releaseSnapshot(snapshot);
  }
}
