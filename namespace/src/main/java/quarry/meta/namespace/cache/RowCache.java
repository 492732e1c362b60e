package quarry.meta.namespace.cache;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.RowKey;

/**
 * Hot rows, and keys known to be absent. They live in a few large arrays, so the collector has
 * nothing to trace. Any thread may call it.
 */
public final class RowCache {
  /** Stands for an absent row. No stored value is empty. */
  static final byte[] ABSENT = {};

  /**
   * Enough that two threads rarely meet, and that few fills coincide with a write to their shard.
   */
  private static final int MAX_SHARDS = 256;

  private static final int MIN_SHARD_BYTES = 64 << 10;
  private static final int MAX_SHARD_BYTES = 1 << 30;

  private final RowShard[] shards;

  public RowCache(long bytes) {
    shards =
        new RowShard[Integer.highestOneBit(Math.clamp(bytes / MIN_SHARD_BYTES, 1, MAX_SHARDS))];
    int shardBytes = Math.clamp(bytes / shards.length, 0, MAX_SHARD_BYTES);
    Arrays.setAll(shards, _ -> new RowShard(shardBytes));
  }

  /**
   * Returns null if the row at {@code index} is unknown, and otherwise something to pass to {@link
   * #valueOf}. The index must have been published.
   */
  public byte @Nullable [] get(RowKey key, long index) {
    return shard(key).get(key, index);
  }

  /** Returns the value in a result of {@link #get}, or null if the row is known to be absent. */
  public static byte @Nullable [] valueOf(byte[] cached) {
    return cached.length == 0 ? null : cached;
  }

  /** Offers what the store held at {@code index}. It is dropped if it may be out of date. */
  public void fill(RowKey key, byte @Nullable [] value, long index) {
    shard(key).fill(key, value == null ? ABSENT : value, index);
  }

  /** Notes a change that readers will see from {@code index} on. */
  public void changed(RowKey key, byte @Nullable [] value, long index) {
    shard(key).changed(key, value == null ? ABSENT : value, index);
  }

  private RowShard shard(RowKey key) {
    return shards[(int) key.hash() & (shards.length - 1)];
  }
}
