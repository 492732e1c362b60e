package quarry.meta.storage.rocks.lookup;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** RocksDB's tables at one moment. Once the count of its users is zero it never rises again. */
final class TableSet {
  /** Higher for a set that was listed later. */
  final long number;

  /** Newest first. Each is a table of level 0, or a whole lower level in the order of its keys. */
  final Table[][] runs;

  /** The tables have every write up to this sequence number. */
  final long flushed;

  /** The size of the files. */
  final long bytes;

  /** In the order of {@link #runs}. */
  private final List<Table> tables;

  private final AtomicInteger users = new AtomicInteger(1);

  private TableSet(long number, List<List<Table>> runs, long flushed, long bytes) {
    this.number = number;
    this.runs = runs.stream().map(run -> run.toArray(Table[]::new)).toArray(Table[][]::new);
    this.tables = runs.stream().flatMap(List::stream).toList();
    this.flushed = flushed;
    this.bytes = bytes;
  }

  /** Returns a set to list the first real one from. */
  static TableSet none() {
    return new TableSet(0, List.of(), -1, 0);
  }

  /**
   * Lists the tables as they are now. Of the first {@code mostLoaded}, it shares as many loaded
   * ones with this set as fit.
   */
  TableSet relist(RocksDB db, long roomBytes, long mostLoaded) throws RocksDBException {
    // In this order: a write moves from the active buffer to a full one, and then to a table.
    long latest = db.getLatestSequenceNumber();
    boolean isAllFlushed =
        db.getLongProperty("rocksdb.num-entries-active-mem-table") == 0
            && db.getLongProperty("rocksdb.num-immutable-mem-table") == 0;
    long newest = isAllFlushed ? Math.max(latest, flushed) : flushed;

    Map<String, Table> known = tables.stream().collect(Collectors.toMap(Table::name, t -> t));
    List<List<Table>> listed = new ArrayList<>();
    long left = roomBytes;
    long size = 0;
    int level = 0;
    int place = 0;
    // They come in the order in which RocksDB searches them.
    for (LiveFileMetaData file : db.getLiveFilesMetaData()) {
      if (file.level() == 0 || file.level() != level) {
        listed.add(new ArrayList<>());
        level = file.level();
      }
      Table old = known.get(file.fileName());
      long allowed = place++ < mostLoaded ? Math.max(0, left) : 0;
      Table table = old != null && old.heldBytes() <= allowed ? old.retain() : new Table(file);
      listed.getLast().add(table);
      left -= table.heldBytes();
      size += file.size();
      // Writes reach the tables in their order.
      newest = Math.max(newest, file.largestSeqno());
    }
    return new TableSet(number + 1, listed, newest, size);
  }

  List<Table> tables() {
    return tables;
  }

  long heldBytes() {
    return tables.stream().mapToLong(Table::heldBytes).sum();
  }

  /** Takes another reference, unless the last one is gone. */
  boolean retain() {
    return users.getAndUpdate(count -> count == 0 ? 0 : count + 1) != 0;
  }

  /** Returns whether that was the last reference, so that the caller must see to {@link #free}. */
  boolean release() {
    return users.decrementAndGet() == 0;
  }

  /** May take long, since closing a file that has been deleted frees its blocks. */
  void free() {
    tables.forEach(Table::release);
  }
}
