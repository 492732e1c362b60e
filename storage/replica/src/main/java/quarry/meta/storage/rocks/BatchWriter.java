package quarry.meta.storage.rocks;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.FlushOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.storage.rocks.lookup.TableLookups;

/**
 * Puts sorted batches into RocksDB, each whole or not at all, on one thread. A batch that would
 * fill RocksDB's write buffer skips it, and becomes a table file directly.
 */
final class BatchWriter implements AutoCloseable {
  private final RocksDB db;
  private final Options options;
  private final TableLookups lookups;

  /** Not part of the store, and left behind only by a crash or a failure. */
  private final Path incoming;

  private final WriteOptions unlogged = new WriteOptions().setDisableWAL(true);
  private final WriteBatch batch = new WriteBatch();

  BatchWriter(RocksDB db, Options options, TableLookups lookups) {
    this.lookups = lookups;
    this.db = db;
    this.options = options;
    this.incoming = Path.of(db.getName(), "incoming.tmp");
  }

  void write(List<Row> sorted, long bytes) {
    try {
      if (bytes < options.writeBufferSize()) {
        insert(sorted);
        lookups.onInserted(sorted);
      } else {
        ingest(sorted);
        lookups.onIngested();
      }
    } catch (RocksDBException e) {
      throw RocksStore.failure("write", e);
    } catch (IOException e) {
      throw new StoreException("could not write " + incoming + ": " + e.getMessage(), false, e);
    }
  }

  /** Tables that lie within the range go at once, and its other rows when they are compacted. */
  void deleteRange(byte[] from, byte[] to) {
    lookups.onDiscarded(from, to);
    try {
      db.deleteFilesInRanges(db.getDefaultColumnFamily(), List.of(from, to), false);
      db.deleteRange(unlogged, from, to);
    } catch (RocksDBException e) {
      throw RocksStore.failure("delete a range", e);
    }
  }

  @Override
  public void close() {
    batch.close();
    unlogged.close();
  }

  private void insert(List<Row> sorted) throws RocksDBException {
    batch.clear();
    for (Row row : sorted) {
      if (row.value() == null) {
        batch.delete(row.key());
      } else {
        batch.put(row.key(), row.value());
      }
    }
    db.write(unlogged, batch);
  }

  private void ingest(List<Row> sorted) throws RocksDBException, IOException {
    // After a crash this name may be a second link to a live table, so it is never overwritten.
    Files.deleteIfExists(incoming);
    writeTable(sorted);
    // RocksDB has dropped the file from the system's cache, and recent rows are soon read.
    try (InputStream table = Files.newInputStream(incoming)) {
      table.transferTo(OutputStream.nullOutputStream());
    }
    // Only a write waits for compaction that has fallen too far behind.
    insert(List.of());
    try (FlushOptions waiting = new FlushOptions();
        IngestExternalFileOptions moving = new IngestExternalFileOptions().setMoveFiles(true)) {
      // The table is durable at once, so every earlier write has to be.
      db.flush(waiting);
      db.ingestExternalFile(List.of(incoming.toString()), moving);
    }
  }

  private void writeTable(List<Row> sorted) throws RocksDBException {
    try (TableFile table = new TableFile(options)) {
      table.open(incoming);
      for (Row row : sorted) {
        table.add(row);
      }
      table.finish();
    }
  }
}
