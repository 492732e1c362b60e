package quarry.meta.storage.rocks;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;
import org.rocksdb.SstFileReaderIterator;
import org.rocksdb.Status;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.Disk;

/** RocksDB's table files, taken one at a time. */
public final class Tables {
  static {
    RocksDB.loadLibrary();
  }

  private Tables() {}

  public static boolean isTable(String fileName) {
    return fileName.endsWith(".sst");
  }

  /** The table files in a folder. */
  public static List<Path> in(Path folder) throws IOException {
    return Disk.list(folder).stream().filter(file -> isTable(file.toString())).toList();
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
      throw unreadable(table, e);
    }
  }

  /** Returns a key's value in one table, or null. */
  static byte @Nullable [] get(Path table, byte[] key) throws IOException {
    try (Options options = RocksSettings.forInspection();
        ReadOptions reading = new ReadOptions();
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(table.toString());
      try (SstFileReaderIterator rows = reader.newIterator(reading)) {
        rows.seek(key);
        rows.status();
        return rows.isValid() && Arrays.equals(rows.key(), key) ? rows.value() : null;
      }
    } catch (RocksDBException e) {
      throw unreadable(table, e);
    }
  }

  /** A damaged footer can also pass for an unknown format, or for no table at all. */
  private static IOException unreadable(Path table, RocksDBException e) {
    return RocksStore.hasCode(e, Status.Code.IOError)
        ? new IOException("cannot read " + table + ": " + e.getMessage(), e)
        : new DamagedDataException(table + ": " + e.getMessage(), e);
  }
}
