package quarry.meta.storage.rocks;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts the indexes of the tables that a store was opened with into its cache, in the background.
 * RocksDB does that only for new tables, and our reads cache nothing. A second reader of a table
 * does it too, and the two share the result, since cache keys come from the file's own id.
 */
final class IndexPreload implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(IndexPreload.class);

  private final CompletableFuture<?> ended;
  private volatile boolean closed;

  IndexPreload(RocksDB db, Options options) {
    List<LiveFileMetaData> tables = db.getLiveFilesMetaData();
    ended =
        CompletableFuture.runAsync(
            () -> tables.stream().takeWhile(_ -> !closed).forEach(table -> load(table, options)),
            Thread.ofPlatform().name("index-preload").daemon()::start);
  }

  CompletableFuture<?> ended() {
    return ended;
  }

  @Override
  public void close() {
    closed = true;
    ended.join();
  }

  private static void load(LiveFileMetaData table, Options options) {
    try (SstFileReader reader = new SstFileReader(options)) {
      reader.open(table.path() + table.fileName());
    } catch (RocksDBException e) {
      // It may have been compacted away. Damage is reported by the read that needs the table.
      LOG.debug("Cannot preload the index of {}", table.fileName(), e);
    }
  }
}
