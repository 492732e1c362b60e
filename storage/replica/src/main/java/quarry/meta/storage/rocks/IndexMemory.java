package quarry.meta.storage.rocks;

import java.util.Collection;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.TableProperties;

/**
 * Shares out the memory for indexes and filters. Every write looks at a dozen filters, so an open
 * table holds its own, where no lock guards it: 1.25 bytes a key, of any length. Indexes grow with
 * the keys' length, so they are in parts, and a cache of half the memory bounds them. Ordinary keys
 * need as much for the one as for the other.
 */
final class IndexMemory {
  private IndexMemory() {}

  /** Returns the size of the cache, given what the open tables hold beside it. */
  static long cacheBytes(long roomBytes, long heldBytes) {
    return Math.clamp(roomBytes - heldBytes, roomBytes / 16, roomBytes / 2);
  }

  /** Returns what the tables hold once they are open, without loading it. */
  static long heldBytes(RocksDB db) throws RocksDBException {
    return tables(db).stream().mapToLong(IndexMemory::heldBytes).sum();
  }

  /** Returns how full the fuller of the two shares would be, which may pass 1. Any thread. */
  static double usedShare(RocksDB db, long roomBytes) throws RocksDBException {
    Collection<TableProperties> tables = tables(db);
    long held = tables.stream().mapToLong(IndexMemory::heldBytes).sum();
    long all = tables.stream().mapToLong(t -> t.getIndexSize() + t.getFilterSize()).sum();
    double cache = (double) db.getLongProperty("rocksdb.block-cache-capacity");
    return Math.max(held / (roomBytes - cache), (all - held) / cache);
  }

  private static Collection<TableProperties> tables(RocksDB db) throws RocksDBException {
    return db.getPropertiesOfAllTables().values();
  }

  /** The indexes of release 0.1.0 are not in parts, and stay so until they are compacted. */
  private static long heldBytes(TableProperties table) {
    boolean isWhole = table.getIndexPartitions() == 0;
    return table.getFilterSize() + (isWhole ? table.getIndexSize() : table.getTopLevelIndexSize());
  }
}
