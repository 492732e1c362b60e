package quarry.meta.storage.rocks;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.storage.DamagedDataException;

/** Opens RocksDB in a folder, with the settings that suit its size and the use it is put to. */
final class StoreFolder {
  private static final Logger LOG = LoggerFactory.getLogger(StoreFolder.class);

  static {
    RocksDB.loadLibrary();
  }

  /** An open database, and the memory that its indexes and filters may grow to. */
  record Opened(RocksDB db, Options options, long indexRoomBytes) implements AutoCloseable {
    @Override
    public void close() {
      db.close();
      options.close();
    }
  }

  private interface Opener {
    RocksDB open(Options options, String path) throws RocksDBException;
  }

  private StoreFolder() {}

  static Opened create(Path folder, StoreOptions store) throws IOException {
    Files.createDirectories(folder);
    Options options =
        RocksSettings.options(store, 0).setCreateIfMissing(true).setErrorIfExists(true);
    return start(folder, RocksDB::open, options, store.indexBytes());
  }

  static Opened open(Path folder, StoreOptions store) throws IOException {
    Footprint footprint = measure(folder);
    IndexMemory.requireRoom(folder, footprint.indexBytes(), store.indexBytes());
    long cacheBytes = footprint.blockCacheBytes(store);
    try {
      return open(folder, store, cacheBytes);
    } catch (IOException e) {
      if (cacheBytes == 0 || !refusesDirectReads(e)) {
        throw e;
      }
      LOG.info("Reads will use the page cache, since {}", e.getMessage());
      return open(folder, store, 0);
    }
  }

  /** Changes no file, and takes little memory. */
  static Opened inspect(Path folder) throws IOException {
    if (!Files.exists(folder.resolve("CURRENT"))) {
      throw new DamagedDataException(folder + " holds no RocksDB store");
    }
    return start(folder, RocksDB::openReadOnly, RocksSettings.forInspection(), Long.MAX_VALUE);
  }

  static Footprint measure(Path folder) throws IOException {
    try (Opened store = inspect(folder)) {
      return Footprint.of(store.db.getPropertiesOfAllTables().values());
    } catch (RocksDBException e) {
      throw unreadable("measure " + folder, e);
    }
  }

  static void verify(Path folder) throws IOException {
    try (Opened store = inspect(folder)) {
      store.db.verifyChecksum();
    } catch (RocksDBException e) {
      throw unreadable("verify " + folder, e);
    }
  }

  private static Opened open(Path folder, StoreOptions store, long cacheBytes) throws IOException {
    Options options = RocksSettings.options(store, cacheBytes);
    return start(folder, RocksDB::open, options, store.indexBytes() - cacheBytes);
  }

  private static Opened start(Path folder, Opener opener, Options options, long indexRoomBytes)
      throws IOException {
    try {
      return new Opened(opener.open(options, folder.toString()), options, indexRoomBytes);
    } catch (RocksDBException e) {
      options.close();
      throw unreadable("open " + folder, e);
    }
  }

  /** RocksDB tries a direct read before it changes anything. */
  private static boolean refusesDirectReads(IOException failure) {
    return failure.getCause() instanceof StoreException store
        && store.getCause() instanceof RocksDBException cause
        && RocksStore.hasCode(cause, Status.Code.InvalidArgument);
  }

  private static IOException unreadable(String action, RocksDBException cause) {
    StoreException failure = RocksStore.failure(action, cause);
    return String.valueOf(cause.getMessage()).contains("No such file")
        ? new DamagedDataException(String.valueOf(failure.getMessage()), cause)
        : RocksStore.asIoException(failure);
  }
}
