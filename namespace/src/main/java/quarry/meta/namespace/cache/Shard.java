package quarry.meta.namespace.cache;

import java.util.concurrent.locks.StampedLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.RowKey;

/**
 * A {@link Ring} that any thread may use. Most reads write nothing, not even to a lock, so that
 * cores which read the same shard do not take its cache line from each other.
 */
final class Shard {
  private final StampedLock lock = new StampedLock();

  // Changed under the write lock.
  private Ring ring;

  /** The newest index at which any key of this shard changed. */
  private long lastChangeIndex;

  Shard(Ring ring) {
    this.ring = ring;
  }

  /** Returns the ring without the lock, only to prefetch from. */
  Ring unlockedRing() {
    return ring;
  }

  /** See {@link Ring#get}. */
  @SuppressWarnings("ReferenceEquality")
  byte @Nullable [] get(RowKey key, long minIndex, long maxIndex) {
    long stamp = lock.tryOptimisticRead();
    byte[] value = ring.peek(key, minIndex, maxIndex);
    if (value != Ring.UNSURE && lock.validate(stamp)) {
      return value;
    }
    stamp = lock.writeLock();
    try {
      return ring.get(key, minIndex, maxIndex);
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /** See {@link Ring#admits}. It needs no lock, since a race only admits a key early or late. */
  boolean admits(RowKey key) {
    return ring.admits(key);
  }

  /** Stores a value that was read at {@code index}, unless a change has been noted since. */
  void fill(RowKey key, byte[] value, long index, BooleanSupplier stillWanted) {
    long stamp = lock.writeLock();
    try {
      // A later change may have been to this key, and have found no entry to correct.
      if (lastChangeIndex <= index && stillWanted.getAsBoolean()) {
        ring.put(key, value, index);
      }
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /** Notes a change, and corrects the key's entry if it has one. */
  void change(RowKey key, byte[] value, long index) {
    long stamp = lock.writeLock();
    try {
      lastChangeIndex = index;
      ring.replace(key, value, index);
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /** Starts again with an empty ring, as if a key had changed at an index, or 0 for none. */
  void restart(Ring empty, long index) {
    long stamp = lock.writeLock();
    ring = empty;
    lastChangeIndex = Math.max(lastChangeIndex, index);
    lock.unlockWrite(stamp);
  }
}
