package quarry.meta.storage.rocks;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.rocksdb.DirectSlice;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Snapshot;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.protocol.Limits;

/**
 * A RocksDB iterator that is used for one range after another, because making one costs as much as
 * a short listing. Its upper bound keeps it from wading through deletes beyond the range.
 */
final class RocksCursor implements StoreCursor {
  /** Longer than any stored key, so a longer bound can be cut to this with the same effect. */
  private static final int MAX_BOUND_BYTES = 2 * Limits.KEY_BYTES;

  /** Stepping over this many rows costs about as much as one seek through every level. */
  private static final int MAX_STEPS = 32;

  /** After stepping has failed, this many skips go straight to a seek. */
  private static final int SEEKS_AFTER_FAILED_STEPS = 16;

  private final CursorPool pool;
  private final ByteBuffer boundBytes = ByteBuffer.allocateDirect(MAX_BOUND_BYTES);
  private final DirectSlice bound = new DirectSlice(boundBytes, 0);
  private final ReadOptions options;
  private final RocksIterator iterator;

  /** Where the first move goes; null once it has been made. */
  private byte @Nullable [] from;

  private byte[] to = {};

  private final byte[] key = new byte[MAX_BOUND_BYTES];
  private byte[] value = new byte[256];
  private int keyLength;

  /** Negative until the value has been fetched. */
  private int valueLength;

  private int seeksBeforeStepping;

  RocksCursor(RocksDB db, CursorPool pool) {
    this.pool = pool;
    // The cache is for indexes; see IndexMemory.
    options = new ReadOptions().setIterateUpperBound(bound).setFillCache(false);
    iterator = db.newIterator(options);
  }

  void start(@Nullable Snapshot snapshot, byte[] from, byte[] to) {
    this.from = from;
    this.to = to;
    int length = Math.min(to.length, MAX_BOUND_BYTES);
    boundBytes.put(0, to, 0, length);
    bound.setLength(length);
    seeksBeforeStepping = 0;
    try {
      if (snapshot != null) {
        iterator.refresh(snapshot);
      }
    } catch (RocksDBException e) {
      destroy();
      throw RocksStore.failure("scan", e);
    }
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
    if (from == null && --seeksBeforeStepping < 0) {
      for (int step = 0; step < MAX_STEPS; step++) {
        if (!next()) {
          return false;
        }
        if (Arrays.compareUnsigned(key, 0, keyLength, target, 0, target.length) >= 0) {
          return true;
        }
      }
      seeksBeforeStepping = SEEKS_AFTER_FAILED_STEPS;
    }
    from = null;
    if (!Keys.isBelow(target, to)) {
      return false;
    }
    iterator.seek(target);
    return arrive();
  }

  @Override
  public byte[] keyBuffer() {
    return key;
  }

  @Override
  public int keyLength() {
    return keyLength;
  }

  @Override
  public byte[] valueBuffer() {
    fetchValue();
    return value;
  }

  @Override
  public int valueLength() {
    fetchValue();
    return valueLength;
  }

  @Override
  public void close() {
    pool.giveBack(this);
  }

  void destroy() {
    iterator.close();
    options.close();
    bound.close();
  }

  private void fetchValue() {
    if (valueLength < 0) {
      valueLength = iterator.value(value);
      if (valueLength > value.length) {
        value = iterator.value();
      }
    }
  }

  private boolean arrive() {
    if (iterator.isValid()) {
      keyLength = iterator.key(key);
      valueLength = -1;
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
