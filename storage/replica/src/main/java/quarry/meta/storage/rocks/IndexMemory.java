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
   * Returns the cache that holds everything that is not partitioned, since each miss of that would
   * read a megabyte: the filters, and the indexes of tables that release 0.1.0 wrote.
   */
  static long leastCacheBytes(RocksDB db) throws RocksDBException {
    long bytes =
        db.getPropertiesOfAllTables().values().stream()
            .mapToLong(
                table -> table.getIndexPartitions() == 0 ? bytes(table) : table.getFilterSize())
            .sum();
    // Large entries fill the cache's shards unevenly.
    return bytes + bytes / 4;
  }

  private static long bytes(TableProperties table) {
    return table.getIndexSize() + table.getFilterSize();
  }
}
