package quarry.meta.namespace.cache;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;

/**
 * Listing pages in wire form. A page is good for as long as nothing changes under the directory
 * that its prefix lies in, so applying a write never has to find the pages that it spoils.
 */
public final class PageCache {
  private static final int BYTES_PER_SLOT = 512;
  private static final int WANTED_BYTES_PER_OBJECT = 400;
  private static final int BYTES_PER_WATCH = 256;
  private static final int MAX_WATCHES = 1 << 22;

  /** A larger page is kept only once it has been asked for twice with no change between. */
  private static final int SMALL_PAGE_BYTES = 8 << 10;

  /** A query: bytes that determine its page, and the directory that holds all its keys. */
  public record Query(RowKey key, long directory) {
    /** Takes the request's bytes, and the stored prefix of every key that it can list. */
    public static Query of(byte[] request, byte[] storedPrefix) {
      return new Query(new RowKey(request), DirectoryWatches.directoryOf(storedPrefix));
    }
  }

  private final Shards shards;
  private final DirectoryWatches watches;

  public PageCache(long maxBytes, long objects) {
    shards = new Shards(maxBytes, BYTES_PER_SLOT, objects * WANTED_BYTES_PER_OBJECT);
    watches = new DirectoryWatches(Math.clamp(maxBytes / BYTES_PER_WATCH, 1, MAX_WATCHES));
  }

  /** Returns the page at a published index, or null if it is unknown. */
  public byte @Nullable [] get(Query query, long index) {
    return get(query.key, query.directory, index);
  }

  /**
   * Notes a miss, and returns whether the page is worth a {@link #fill}. Call it before reading the
   * page from the store, so that changes from now on are noticed.
   */
  public boolean prepareFill(Query query) {
    boolean admitted = shards.admits(query.key);
    if (admitted) {
      watches.watch(query.directory);
    }
    return admitted;
  }

  /** Offers the page at {@code index}. */
  public void fill(Query query, ByteString page, long index) {
    if (page.size() > SMALL_PAGE_BYTES) {
      // No request starts with a zero byte, so this key names no page.
      RowKey asked = new RowKey(Keys.numbered((byte) 0, query.key.hash()));
      if (get(asked, query.directory, index) == null) {
        put(asked, new byte[0], index);
        return;
      }
    }
    put(query.key, page.toByteArray(), index);
  }

  /** Notes changes that readers will see from {@code index} on. On the apply thread. */
  public void apply(List<Effect> effects, long index, long objects) {
    watches.apply(effects, index);
    shards.growTowards(objects * WANTED_BYTES_PER_OBJECT);
  }

  /** Forgets every page, and costs nothing until the next is offered. Never overlaps an apply. */
  public void forget() {
    watches.forget();
  }

  public void clear() {
    shards.clear();
  }

  private byte @Nullable [] get(RowKey key, long directory, long index) {
    long unchangedSince = watches.unchangedSince(directory);
    if (unchangedSince > index) {
      return null;
    }
    Shards.Shard shard = shards.of(key);
    synchronized (shard) {
      return shard.ring.get(key, unchangedSince, index);
    }
  }

  private void put(RowKey key, byte[] page, long index) {
    Shards.Shard shard = shards.of(key);
    synchronized (shard) {
      shard.ring.put(key, page, index);
    }
  }
}
