package quarry.meta.storage.rocks;

import java.util.Collection;
import org.rocksdb.TableProperties;

/**
 * What a store's tables take.
 *
 * @param dataBytes on the disk, for their rows
 * @param indexBytes in memory once they are open, for their indexes and filters
 */
record Footprint(long dataBytes, long indexBytes) {
  /** A page cache of less than this share of the data misses so often that it costs CPU. */
  private static final int MAX_DATA_PER_PAGE_CACHE = 8;

  static Footprint of(Collection<TableProperties> tables) {
    return new Footprint(
        tables.stream().mapToLong(TableProperties::getDataSize).sum(),
        tables.stream().mapToLong(table -> table.getIndexSize() + table.getFilterSize()).sum());
  }

  /**
   * Returns the size of a block cache with which to read past the system's page cache, or 0 to read
   * through that. It takes only a quarter of the spare memory, since unlike the page cache it gives
   * none back when the indexes grow or a burst needs it.
   */
  long blockCacheBytes(StoreOptions store) {
    long spare = store.indexBytes() - indexBytes;
    return store.servesReads() && spare < dataBytes / MAX_DATA_PER_PAGE_CACHE ? spare / 4 : 0;
  }
}
