package quarry.meta.storage.rocks;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.Properties;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;

/**
 * How RocksDB is configured. The fixed settings are in two properties files beside this class, with
 * their reasons, because the Java binding has no setters for several of them.
 */
final class RocksSettings {
  private static final long MIB = 1 << 20;

  private RocksSettings() {}

  /** A quarter of the budget goes to each of two write buffers, and the rest to the block cache. */
  static Options options(long memoryBytes) throws IOException {
    long writeBufferBytes = Math.clamp(memoryBytes / 4, 2 * MIB, 64 * MIB);
    long blockCacheBytes = Math.max(MIB, memoryBytes - 2 * writeBufferBytes);
    Properties tables = load("tables.properties");
    tables.setProperty("write_buffer_size", Long.toString(writeBufferBytes));
    tables.setProperty("block_based_table_factory.block_cache", Long.toString(blockCacheBytes));
    Properties database = load("database.properties");
    try (DBOptions dbOptions = requireNonNull(DBOptions.getDBOptionsFromProps(database));
        ColumnFamilyOptions tableOptions =
            requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(tables))) {
      return new Options(dbOptions, tableOptions);
    }
  }

  private static Properties load(String name) throws IOException {
    try (InputStream in = RocksSettings.class.getResourceAsStream(name)) {
      Properties properties = new Properties();
      properties.load(in);
      return properties;
    }
  }
}
