package quarry.meta.namespace.cache;

import java.util.Arrays;
import quarry.meta.namespace.codec.RowKey;

/**
 * Spreads keys over locked {@link Ring}s. Those are a few large arrays, so the collector has
 * nothing to trace.
 *
 * <p>The rings grow with the namespace, not with reads. A small namespace then takes little memory,
 * and no reader waits for the system to supply fresh pages.
 */
final class Shards {
  /** Enough that two threads rarely meet, and that few fills coincide with a change. */
  private static final int MAX_SHARDS = 256;

  /** Takes over a hundred of the largest records. */
  private static final int MIN_SHARD_BYTES = 1 << 20;

  private static final int MAX_SHARD_BYTES = 1 << 30;
  private static final int FIRST_SHARD_BYTES = 16 << 10;

  /** Its fields are guarded by its monitor. */
  static final class Shard {
    Ring ring;

    /** The newest index at which any key of this shard changed. */
    long lastChangeIndex;

    Shard(Ring ring) {
      this.ring = ring;
    }
  }

  private final Shard[] shards;
  private final int bytesPerSlot;
  private final int maxShardBytes;
  private int shardBytes;

  /** How many shards have reached {@code shardBytes}. */
  private int grown;

  /** Choose {@code bytesPerSlot} as about half of a typical entry. */
  Shards(long maxBytes, int bytesPerSlot, long wantedBytes) {
    this.bytesPerSlot = bytesPerSlot;
    shards =
        new Shard[Integer.highestOneBit(Math.clamp(maxBytes / MIN_SHARD_BYTES, 1, MAX_SHARDS))];
    maxShardBytes = Math.clamp(maxBytes / shards.length, 0, MAX_SHARD_BYTES);
    shardBytes = shardBytesFor(wantedBytes);
    Arrays.setAll(shards, _ -> new Shard(new Ring(shardBytes, bytesPerSlot)));
    grown = shards.length;
  }

  Shard of(RowKey key) {
    return shards[(int) key.hash() & (shards.length - 1)];
  }

  /** See {@link Ring#admits}. */
  boolean admits(RowKey key) {
    Shard shard = of(key);
    synchronized (shard) {
      return shard.ring.admits(key);
    }
  }

  /** Enlarges at most one shard, which starts again empty. On the apply thread. */
  void growTowards(long wantedBytes) {
    if (grown == shards.length && shardBytesFor(wantedBytes) > shardBytes) {
      shardBytes = shardBytesFor(wantedBytes);
      grown = 0;
    }
    if (grown < shards.length) {
      resize(shards[grown++], shardBytes);
    }
  }

  void empty() {
    for (Shard shard : shards) {
      synchronized (shard) {
        shard.ring.empty();
      }
    }
  }

  /** Gives the memory back, so that a successor can have it. */
  void clear() {
    for (Shard shard : shards) {
      resize(shard, 0);
    }
  }

  private void resize(Shard shard, int bytes) {
    Ring ring = new Ring(bytes, bytesPerSlot);
    synchronized (shard) {
      shard.ring = ring;
    }
  }

  /** Sizes go up eightfold, so that the discarded rings add little to the heap. */
  private int shardBytesFor(long wantedBytes) {
    long enough = Math.max(FIRST_SHARD_BYTES, wantedBytes / shards.length);
    int bytes = maxShardBytes;
    while (bytes / 8 >= enough) {
      bytes /= 8;
    }
    return bytes;
  }
}
