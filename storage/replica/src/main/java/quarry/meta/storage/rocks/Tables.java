package quarry.meta.storage.rocks;

import java.io.IOException;
import java.nio.file.Path;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.Status;
import quarry.meta.storage.DamagedDataException;

/** RocksDB's table files, taken one at a time. */
public final class Tables {
  static {
    RocksDB.loadLibrary();
  }

  private Tables() {}

  public static boolean isTable(String fileName) {
    return fileName.endsWith(".sst");
  }

  /**
   * Reads every block against the checksum that it was written with.
   *
   * @throws DamagedDataException if one differs
   */
  public static void verify(Path table) throws IOException {
    try (Options options = RocksSettings.forInspection();
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(table.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      // A damaged footer can also pass for an unknown format, or for no table at all.
      throw RocksStore.hasCode(e, Status.Code.IOError)
          ? new IOException("cannot read " + table + ": " + e.getMessage(), e)
          : new DamagedDataException(table + ": " + e.getMessage(), e);
    }
  }
}
