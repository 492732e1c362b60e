package quarry.meta.storage.rocks;

import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import quarry.meta.namespace.store.Row;
import quarry.meta.storage.bulk.StoreFiles;

/** A voter's new store. Its tables do not overlap, so they need no compaction. */
public final class NewTables implements StoreFiles {
  static {
    RocksDB.loadLibrary();
  }

  /** Asking a table for its size costs a native call. */
  private static final int ROWS_PER_SIZE_CHECK = 256;

  private final Path folder;
  private final Queue<String> tables = new ConcurrentLinkedQueue<>();

  /** Takes an empty folder. */
  public NewTables(Path folder) {
    this.folder = folder;
  }

  @Override
  public StoreFiles.Range open(int number) {
    return new Writer(number);
  }

  @Override
  public void assemble(List<Integer> ranges) {
    try (Options options = RocksSettings.forInspection().setCreateIfMissing(true);
        RocksDB db = RocksDB.open(options, folder.toString());
        IngestExternalFileOptions moving = new IngestExternalFileOptions().setMoveFiles(true)) {
      db.ingestExternalFile(List.copyOf(tables), moving);
    } catch (RocksDBException e) {
      throw RocksStore.failure("take in new tables", e);
    }
  }

  private final class Writer implements StoreFiles.Range {
    private final int range;
    private final Options options = RocksSettings.forInspection();
    private final TableFile table = new TableFile(options);
    private int files;
    private int rowsInFile;

    Writer(int range) {
      this.range = range;
    }

    @Override
    public void add(Row row) {
      try {
        if (rowsInFile == 0) {
          Path file = folder.resolve("range-" + range + "-" + files++);
          tables.add(file.toString());
          table.open(file);
        }
        table.add(row);
        if (++rowsInFile % ROWS_PER_SIZE_CHECK == 0
            && table.bytes() >= options.targetFileSizeBase()) {
          finish();
        }
      } catch (RocksDBException e) {
        throw RocksStore.failure("write a table", e);
      }
    }

    @Override
    public void finish() {
      try {
        if (rowsInFile > 0) {
          table.finish();
          rowsInFile = 0;
        }
      } catch (RocksDBException e) {
        throw RocksStore.failure("finish a table", e);
      }
    }

    @Override
    public void close() {
      table.close();
      options.close();
    }
  }
}
