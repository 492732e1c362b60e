package quarry.meta.storage.rocks;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.rocksdb.DBOptions;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;
import quarry.meta.namespace.store.Row;

/** Writes one of RocksDB's tables from ascending keys, outside any store. For one thread. */
final class TableFile implements AutoCloseable {
  private final DBOptions database;
  private final EnvOptions files;
  private final SstFileWriter table;

  // A table's writer reads these in place. It would allocate a copy of each array.
  private ByteBuffer key = ByteBuffer.allocateDirect(0);
  private ByteBuffer value = ByteBuffer.allocateDirect(0);

  TableFile(Options options) {
    this.database = new DBOptions(options);
    this.files = new EnvOptions(database);
    this.table = new SstFileWriter(files, options);
  }

  /** Begins a file. Another may follow once it is finished. */
  void open(Path file) throws RocksDBException {
    table.open(file.toString());
  }

  void add(Row row) throws RocksDBException {
    if (row.value() == null) {
      table.delete(row.key());
    } else {
      key = holding(key, row.key());
      value = holding(value, row.value());
      table.put(key, value);
    }
  }

  long bytes() throws RocksDBException {
    return table.fileSize();
  }

  /** Makes the file whole and durable. */
  void finish() throws RocksDBException {
    table.finish();
  }

  @Override
  public void close() {
    table.close();
    files.close();
    database.close();
  }

  private static ByteBuffer holding(ByteBuffer old, byte[] bytes) {
    boolean fits = bytes.length < old.capacity();
    return (fits ? old.clear() : ByteBuffer.allocateDirect(2 * bytes.length + 1)).put(bytes).flip();
  }
}
