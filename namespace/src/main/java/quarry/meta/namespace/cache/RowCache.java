package quarry.meta.namespace.cache;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;

/**
 * Hot rows, and keys known to be absent. Any thread may read and fill it.
 *
 * <p>Invariant: an entry gives its row's value at every index from its own up to the newest
 * published one.
 */
public final class RowCache {
  /** Stands for an absent row. No stored value is empty. */
  private static final byte[] ABSENT = {};

  private static final int BYTES_PER_SLOT = 88;

  /** Room for every object, even with long keys and many misses. */
  private static final int WANTED_BYTES_PER_OBJECT = 400;

  /** Room for about 100,000 buckets. */
  private static final int BUCKET_BYTES = 8 << 20;

  private static final int FETCHED_TOGETHER = 64;

  private final Shards shards;
  private final long maxObjects;

  private volatile boolean bucketsOnly;

  /** Only a hint: a follower never fills it, and has nothing to prefetch. */
  private boolean filled;

  /** Keeps the compiler from dropping the loads of {@link #prefetch}. */
  @SuppressWarnings("unused")
  private long touched;

  public RowCache(long maxBytes, long objects) {
    shards = new Shards(maxBytes, BYTES_PER_SLOT, objects * WANTED_BYTES_PER_OBJECT);
    maxObjects = maxBytes / WANTED_BYTES_PER_OBJECT;
  }

  /** Returns about how large a namespace it can hold whole. */
  public long maxObjects() {
    return maxObjects;
  }

  /**
   * Returns null if the row at {@code index} is unknown, and otherwise something to pass to {@link
   * #valueOf}. The index must have been published.
   */
  public byte @Nullable [] get(RowKey key, long index) {
    Shards.Shard shard = shards.of(key);
    synchronized (shard) {
      return shard.ring.get(key, 0, index);
    }
  }

  /** Brings the entries of many keys into the processor's cache together, which is faster. */
  public void prefetch(List<RowKey> keys) {
    long sum = 0;
    for (RowKey key : keys) {
      sum += shards.of(key).ring.touchSlots(key);
    }
    for (RowKey key : keys) {
      sum += shards.of(key).ring.touchEntry(key);
    }
    touched = sum;
  }

  /** Returns the value in a result of {@link #get}, or null if the row is known to be absent. */
  public static byte @Nullable [] valueOf(byte[] cached) {
    return cached.length == 0 ? null : cached;
  }

  /**
   * Notes a reader's miss, and returns whether the row is worth a {@link #fill}. A bucket always
   * is, since they are few and every read of an absent key needs one.
   */
  public boolean admits(RowKey key) {
    return key.bytes()[0] != Keys.OBJECT || shards.admits(key);
  }

  /** Offers what the store held at {@code index}. */
  public void fill(RowKey key, byte @Nullable [] value, long index) {
    Shards.Shard shard = shards.of(key);
    synchronized (shard) {
      // A later change may have been to this key, and have found no entry to correct.
      if (shard.lastChangeIndex <= index && keeps(key)) {
        shard.ring.put(key, value == null ? ABSENT : value, index);
      }
    }
    if (!filled) {
      filled = true;
    }
  }

  /** Notes changes that readers will see from {@code index} on. On the apply thread. */
  public void apply(List<Effect> effects, long index, long objects) {
    for (int from = 0; from < effects.size(); from += FETCHED_TOGETHER) {
      applyGroup(effects.subList(from, Math.min(effects.size(), from + FETCHED_TOGETHER)), index);
    }
    shards.growTowards(bucketsOnly ? BUCKET_BYTES : objects * WANTED_BYTES_PER_OBJECT);
  }

  /**
   * Stops or resumes keeping objects, which a replica with a copy of all rows does not look for
   * here. Never overlaps {@link #apply}.
   *
   * @param index the newest that has been applied
   */
  public void keepBucketsOnly(boolean wanted, long index) {
    if (wanted != bucketsOnly) {
      // No object is offered while the shards are emptied, and no older one afterwards.
      bucketsOnly = true;
      shards.restart(index);
      bucketsOnly = wanted;
    }
  }

  private boolean keeps(RowKey key) {
    return !bucketsOnly || key.bytes()[0] != Keys.OBJECT;
  }

  private void applyGroup(List<Effect> effects, long index) {
    if (filled && !bucketsOnly) {
      prefetch(effects.stream().map(Effect::key).toList());
    }
    for (Effect effect : effects) {
      if (!keeps(effect.key())) {
        continue;
      }
      Shards.Shard shard = shards.of(effect.key());
      synchronized (shard) {
        shard.lastChangeIndex = index;
        shard.ring.replace(effect.key(), effect.after() == null ? ABSENT : effect.after(), index);
      }
    }
  }

  public void clear() {
    shards.clear();
  }
}
