package quarry.meta.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import quarry.meta.namespace.store.Row;

/** Long keys that differ only near their end make large indexes. */
class IndexMemoryTest {
  private static final int ROWS = 20_000;
  private static final int ROOM_BYTES = 256 << 10;
  private static final StoreOptions TIGHT =
      new StoreOptions(RocksStore.SMALL_MEMORY_BYTES, 0, ROOM_BYTES);
  private static final byte[] VALUE = new byte[1500];

  @TempDir Path folder;

  @Test
  void indexesLargerThanTheCacheTakeNoMoreMemory() throws IOException, RocksDBException {
    RocksStore store = RocksStore.create(folder, TIGHT);
    try (store) {
      assertThat(store.indexShare()).isZero();
      store.write(IntStream.range(0, ROWS).mapToObj(row -> new Row(key(row), VALUE)).toList());
      store.flush();
      assertThat(store.indexShare()).isGreaterThan(2);
    }
    assertThat(store.indexShare()).isZero();

    try (StoreFolder.Opened opened = StoreFolder.open(folder, TIGHT)) {
      RocksDB db = opened.db();
      for (int row = 0; row < ROWS; row += 7) {
        assertThat(db.get(key(row))).isEqualTo(VALUE);
      }
      long held =
          db.getLongProperty("rocksdb.block-cache-usage")
              + db.getLongProperty("rocksdb.estimate-table-readers-mem");
      assertThat(held).isLessThan(ROOM_BYTES);
    }
  }

  /** The top level of an index is outside the cache, and only the gauge warns of it. */
  @Test
  void theWorstKeysOutgrowTheRoomByWhatTheGaugeShows() throws IOException, RocksDBException {
    try (RocksStore store = RocksStore.create(folder, TIGHT)) {
      store.write(IntStream.range(0, ROWS).mapToObj(row -> new Row(key(row, 4), VALUE)).toList());
      store.flush();
    }

    try (StoreFolder.Opened opened = StoreFolder.open(folder, TIGHT)) {
      RocksDB db = opened.db();
      long held = db.getLongProperty("rocksdb.estimate-table-readers-mem");
      long indexes =
          db.getPropertiesOfAllTables().values().stream().mapToLong(t -> t.getIndexSize()).sum();
      assertThat(held).isGreaterThan(ROOM_BYTES).isLessThan(indexes / 4);
      assertThat(IndexMemory.heldBytes(db)).isCloseTo(held, withinPercentage(5));
      assertThat(IndexMemory.usedShare(db, ROOM_BYTES)).isGreaterThan((double) held / ROOM_BYTES);
    }
  }

  @Test
  void theGaugePassesOneWhenTheFiltersOutgrowTheirHalf() throws IOException {
    StoreOptions byteAKey = new StoreOptions(RocksStore.SMALL_MEMORY_BYTES, 0, 2 * ROWS);
    try (RocksStore store = RocksStore.create(folder, byteAKey)) {
      store.write(
          IntStream.range(0, ROWS)
              .mapToObj(row -> new Row(ByteBuffer.allocate(4).putInt(row).array(), new byte[] {1}))
              .toList());
      store.flush();
      assertThat(store.indexShare()).as("a filter has 1.25 bytes a key").isBetween(1.2, 1.4);
    }
  }

  @Test
  void theCacheLeavesRoomForTheWholeIndexesOfAnOldRelease() throws IOException, RocksDBException {
    RocksDB.loadLibrary();
    try (Options whole =
            new Options()
                .setCreateIfMissing(true)
                .setTableFormatConfig(new BlockBasedTableConfig());
        RocksDB db = RocksDB.open(whole, folder.toString());
        FlushOptions waiting = new FlushOptions()) {
      for (int row = 0; row < ROWS; row++) {
        db.put(key(row), VALUE);
      }
      db.flush(waiting);
    }

    long held;
    try (StoreFolder.Opened closed = StoreFolder.inspect(folder)) {
      held = IndexMemory.heldBytes(closed.db());
    }
    StoreOptions store = new StoreOptions(RocksStore.SMALL_MEMORY_BYTES, 0, held + held / 4);
    try (StoreFolder.Opened opened = StoreFolder.open(folder, store)) {
      assertThat(opened.db().getLongProperty("rocksdb.block-cache-capacity")).isEqualTo(held / 4);
      assertThat(opened.db().getLongProperty("rocksdb.estimate-table-readers-mem"))
          .isCloseTo(held, withinPercentage(5));
    }
  }

  private static byte[] key(int row) {
    return key(row, 400);
  }

  private static byte[] key(int row, int rowsPerPrefix) {
    return ByteBuffer.allocate(1023).putInt(row / rowsPerPrefix).putInt(1019, row).array();
  }
}
