package quarry.meta.storage.rocks;

import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.TableProperties;

/** Measures the tables' indexes and filters, without loading them. Any thread. */
final class IndexMemory {
  private IndexMemory() {}

  /** Returns the share of the cache that they would fill, which may pass 1. */
  static double shareOfCache(RocksDB db) throws RocksDBException {
    long bytes =
        db.getPropertiesOfAllTables().values().stream().mapToLong(IndexMemory::bytes).sum();
    return (double) bytes / db.getLongProperty("rocksdb.block-cache-capacity");
  }

  /**
   * Returns the cache that the tables of release 0.1.0 need. Their indexes and filters are not
   * partitioned, so each miss would read megabytes. Compaction replaces such tables in time.
   */
  static long cacheForWholeIndexes(RocksDB db) throws RocksDBException {
    long bytes =
        db.getPropertiesOfAllTables().values().stream()
            .filter(table -> table.getIndexPartitions() == 0)
            .mapToLong(IndexMemory::bytes)
            .sum();
    // Large entries fill the cache's shards unevenly.
    return bytes + bytes / 4;
  }

  private static long bytes(TableProperties table) {
    return table.getIndexSize() + table.getFilterSize();
  }
}
