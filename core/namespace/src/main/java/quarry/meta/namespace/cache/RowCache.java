package quarry.meta.namespace.cache;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.store.StoreView;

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

  private static final int FETCHED_TOGETHER = 64;

  private final Shards shards;

  /**
   * While this is false, as on a follower, no shard holds or takes an entry, so changes need not
   * visit them. Written under this object's monitor.
   */
  private volatile boolean inUse;

  /** The newest index whose changes visited no shard. Written only while not in use. */
  private volatile long lastSkippedIndex;

  /** Keeps the compiler from dropping the loads of {@link #prefetch}. */
  @SuppressWarnings("unused")
  private long touched;

  public RowCache(long maxBytes, long objects) {
    shards = new Shards(maxBytes, BYTES_PER_SLOT, objects * WANTED_BYTES_PER_OBJECT);
  }

  /** Returns a row of the view at {@code index}, or null if it is absent. May wait for the disk. */
  public byte @Nullable [] read(StoreView rows, long index, RowKey key) {
    byte[] cached = get(key, index);
    if (cached != null) {
      return valueOf(cached);
    }
    return admits(key) ? load(rows, index, key) : rows.get(key.bytes());
  }

  /** As {@link #read}, for a caller that has just missed the row here, and wants it kept. */
  public byte @Nullable [] load(StoreView rows, long index, RowKey key) {
    byte[] value = rows.get(key.bytes());
    fill(key, value, index);
    return value;
  }

  /**
   * Returns null if the row at {@code index} is unknown, and otherwise something to pass to {@link
   * #valueOf}. The index must have been published.
   */
  public byte @Nullable [] get(RowKey key, long index) {
    Shards.Shard shard = shards.of(key);
    synchronized (shard) {
      return shard.ring.get(key, index);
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
    return key.kind() != RowKind.OBJECT || shards.admits(key);
  }

  /** Offers what the store held at {@code index}. */
  public void fill(RowKey key, byte @Nullable [] value, long index) {
    if (!inUse) {
      beginUse();
    }
    Shards.Shard shard = shards.of(key);
    synchronized (shard) {
      // A later change may have been to this key, and have found no entry to correct.
      if (inUse && Math.max(shard.lastChangeIndex, lastSkippedIndex) <= index) {
        shard.ring.put(key, value == null ? ABSENT : value, index);
      }
    }
  }

  private synchronized void beginUse() {
    inUse = true;
  }

  /** Notes changes that readers will see from {@code index} on. On the apply thread. */
  public void apply(List<Effect> effects, long index, long objects) {
    if (!effects.isEmpty() && !skipIfUnused(index)) {
      for (int from = 0; from < effects.size(); from += FETCHED_TOGETHER) {
        applyGroup(effects.subList(from, Math.min(effects.size(), from + FETCHED_TOGETHER)), index);
      }
    }
    shards.growTowards(objects * WANTED_BYTES_PER_OBJECT);
  }

  /** In place of {@link #apply}, for changes whose values are no longer at hand. */
  public synchronized void skip(long index) {
    empty();
    lastSkippedIndex = index;
  }

  private synchronized boolean skipIfUnused(long index) {
    if (inUse) {
      return false;
    }
    lastSkippedIndex = index;
    return true;
  }

  private void applyGroup(List<Effect> effects, long index) {
    prefetch(effects.stream().map(Effect::key).toList());
    for (Effect effect : effects) {
      Shards.Shard shard = shards.of(effect.key());
      synchronized (shard) {
        shard.lastChangeIndex = index;
        shard.ring.replace(effect.key(), effect.after() == null ? ABSENT : effect.after(), index);
      }
    }
  }

  /** Drops every entry, so that {@link #apply} has nothing to look up until the next fill. */
  public synchronized void empty() {
    inUse = false;
    shards.empty();
  }

  public void clear() {
    shards.clear();
  }
}
