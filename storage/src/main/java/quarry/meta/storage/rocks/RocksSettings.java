package quarry.meta.storage.rocks;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Properties;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.TablePropertiesCollectorFactory;

/**
 * How RocksDB is configured. The fixed settings are in two properties files beside this class, with
 * their reasons, because the Java binding has no setters for several of them.
 */
final class RocksSettings {
  private static final long MIB = 1 << 20;

  /** A file is compacted early if nine in ten of this many neighbouring keys are deletes. */
  private static final int DELETE_WINDOW_KEYS = 10_000;

  private RocksSettings() {}

  /** The budget is for two write buffers: one that fills while the other is flushed. */
  static Options options(long memoryBytes) throws IOException {
    long writeBufferBytes = Math.clamp(memoryBytes, 4 * MIB, RocksStore.MAX_MEMORY_BYTES) / 2;
    Properties tables = load("tables.properties");
    tables.setProperty("write_buffer_size", Long.toString(writeBufferBytes));

    Properties database = load("database.properties");
    try (DBOptions dbOptions = requireNonNull(DBOptions.getDBOptionsFromProps(database));
        ColumnFamilyOptions tableOptions =
            requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(tables));
        TablePropertiesCollectorFactory compactDeletes =
            TablePropertiesCollectorFactory.NewCompactOnDeletionCollectorFactory(
                DELETE_WINDOW_KEYS, DELETE_WINDOW_KEYS * 9 / 10, 0)) {
      Options options = new Options(dbOptions, tableOptions);
      options.setTablePropertiesCollectorFactory(List.of(compactDeletes));
      return options;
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
