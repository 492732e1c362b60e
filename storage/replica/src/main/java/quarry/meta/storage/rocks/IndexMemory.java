package quarry.meta.storage.rocks;

import java.nio.file.Path;
import java.util.Collection;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.TableProperties;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.listenerstore.io.ProcessMemory;
import quarry.meta.storage.UnusableFolderException;
import quarry.meta.storage.rocks.lookup.TableLookups;

/**
 * Bounds the memory for indexes and filters. Every write looks at a dozen filters, so an open table
 * holds its own, where no lock guards it: 1.25 bytes a key, of any length. Indexes grow with the
 * keys' length, so they are in parts, and a table holds only the list of those. The parts are in a
 * bounded cache, which takes no rows and so is only as full as the indexes make it. Parts that do
 * not fit are read from the file. {@link TableLookups} copies both into the room that is left.
 *
 * <p>Filters cannot give way, and past a container's limit the kernel would end the process without
 * a word. So as it grows this warns, then asks for no new keys, and last refuses to open.
 */
final class IndexMemory implements TableLookups.Room {
  private static final Logger LOG = LoggerFactory.getLogger(IndexMemory.class);

  /** The list of parts is at worst a thirtieth of an index, with keys of 1 KiB. */
  static final int PART_BYTES = 32 << 10;

  /** The cache's share of what the filters leave. The rest is for their growth, and for rows. */
  private static final int CACHE_DIVISOR = 3;

  // Of the room. The last tenth is for tables that compaction has replaced and a cursor still uses.
  private static final int FIRST_WARNING_PERCENT = 75;
  private static final int PERCENT_PER_WARNING = 5;
  private static final int FULL_PERCENT = 90;

  /** For what grows faster than the copies can give way, and for pages that await the disk. */
  private static final long KEPT_FREE_BYTES = 128 << 20;

  private static final String ADVICE =
      "Give this node more memory; see \"Memory and settings\" in docs/operations/deploying.md";

  private final RocksDB db;
  private final long roomBytes;
  private final long limitBytes = ProcessMemory.limitBytes();
  private long nextWarningPercent = FIRST_WARNING_PERCENT;

  IndexMemory(RocksDB db, long roomBytes) {
    this.db = db;
    this.roomBytes = roomBytes;
  }

  /** Returns the size of the cache, given what the open tables hold beside it. */
  static long cacheBytes(long roomBytes, long heldBytes) {
    return (roomBytes - heldBytes) / CACHE_DIVISOR;
  }

  /** Returns what the tables hold once they are open, without loading it. */
  static long heldBytes(RocksDB db) throws RocksDBException {
    return tables(db).stream().mapToLong(IndexMemory::heldBytes).sum();
  }

  static void requireRoom(Path folder, long heldBytes, long roomBytes)
      throws UnusableFolderException {
    if (heldBytes > roomBytes) {
      throw new UnusableFolderException(
          "the indexes and filters of %s need %d MiB, and the memory limit leaves them %d MiB. %s"
              .formatted(folder, Math.ceilDiv(heldBytes, 1 << 20), roomBytes >> 20, ADVICE));
    }
  }

  /** Returns the share of the room that all of them would take. Past 1, parts are read again. */
  double usedShare() throws RocksDBException {
    long all = tables(db).stream().mapToLong(t -> t.getIndexSize() + t.getFilterSize()).sum();
    return (double) all / roomBytes;
  }

  /** Returns whether new keys must stop. Warns at each step of growth. One thread at a time. */
  boolean isFull() throws RocksDBException {
    long percent = 100 * usedBytes() / roomBytes;
    if (percent >= nextWarningPercent) {
      nextWarningPercent = percent + PERCENT_PER_WARNING;
      LOG.warn(
          "Indexes and filters hold {}% of the {} MiB that the memory limit leaves them. From {}%"
              + " it is short of space. Past 100% the node may be killed, and will not start. {}",
          percent, roomBytes >> 20, FULL_PERCENT, ADVICE);
    }
    return percent >= FULL_PERCENT;
  }

  @Override
  public long inAll() {
    return roomBytes;
  }

  /** The copies give way as RocksDB's own grow, and are gone by the first warning. */
  @Override
  public long forCopies() throws RocksDBException {
    return roomBytes / 100 * FIRST_WARNING_PERCENT - usedBytes();
  }

  @Override
  public long unused() {
    return limitBytes - ProcessMemory.residentBytes() - KEPT_FREE_BYTES;
  }

  @Override
  public long forRows() throws RocksDBException {
    return roomBytes - usedBytes();
  }

  private long usedBytes() throws RocksDBException {
    return db.getLongProperty("rocksdb.estimate-table-readers-mem")
        + db.getLongProperty("rocksdb.block-cache-usage");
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
