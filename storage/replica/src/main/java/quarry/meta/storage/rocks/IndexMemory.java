package quarry.meta.storage.rocks;

import java.nio.file.Path;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.storage.UnusableFolderException;

/**
 * An open store holds every table's index and filter in native memory, which therefore grows with
 * the keys. Past a container's limit the kernel would end the process without a word. So this
 * refuses a store that does not fit, and warns long before one that is open outgrows its room.
 */
final class IndexMemory {
  private static final Logger LOG = LoggerFactory.getLogger(IndexMemory.class);

  private static final int FIRST_WARNING_PERCENT = 80;
  private static final int PERCENT_PER_WARNING = 5;

  private static final String ADVICE =
      "Give this node more memory; see \"Memory and settings\" in docs/deploying.md";

  private final RocksDB db;
  private final long roomBytes;
  private long nextWarningPercent = FIRST_WARNING_PERCENT;

  IndexMemory(RocksDB db, long roomBytes) {
    this.db = db;
    this.roomBytes = roomBytes;
  }

  /** Returns what all the tables would take if they were open, without loading them. */
  static long neededBytes(RocksDB db) throws RocksDBException {
    return db.getPropertiesOfAllTables().values().stream()
        .mapToLong(table -> table.getIndexSize() + table.getFilterSize())
        .sum();
  }

  static void requireRoom(Path folder, long neededBytes, long roomBytes)
      throws UnusableFolderException {
    if (neededBytes > roomBytes) {
      throw new UnusableFolderException(
          "the indexes and filters of %s need %d MiB, and the memory limit leaves them %d MiB. %s"
              .formatted(folder, Math.ceilDiv(neededBytes, 1 << 20), roomBytes >> 20, ADVICE));
    }
  }

  /** Returns the share of the room that is in use, which may pass 1. Any thread. */
  double usedShare() {
    try {
      return (double) db.getLongProperty("rocksdb.estimate-table-readers-mem") / roomBytes;
    } catch (RocksDBException e) {
      throw RocksStore.failure("measure its indexes", e);
    }
  }

  /** Warns once for each step of growth. One thread at a time. */
  void warnIfNearlyFull() {
    long percent = (long) (100 * usedShare());
    if (percent >= nextWarningPercent) {
      nextWarningPercent = percent + PERCENT_PER_WARNING;
      LOG.warn(
          "Indexes and filters take {}% of the {} MiB that the memory limit leaves them. Past 100%"
              + " the node may be killed, and will not start again. {}",
          percent, roomBytes >> 20, ADVICE);
    }
  }
}
