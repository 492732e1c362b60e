package quarry.meta.storage.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import quarry.meta.namespace.store.Row;
import quarry.meta.storage.UnusableFolderException;

/** Long keys that differ at both ends make the largest indexes. */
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

  @Test
  void theCacheHoldsTheIndexesOfTheLiveTablesAndNoRows() throws IOException, RocksDBException {
    StoreOptions roomy = new StoreOptions(RocksStore.SMALL_MEMORY_BYTES, 0, 256 << 20);
    try (RocksStore store = RocksStore.create(folder, roomy)) {
      store.write(IntStream.range(0, ROWS).mapToObj(row -> new Row(key(row), VALUE)).toList());
    }

    try (StoreFolder.Opened opened = StoreFolder.open(folder, roomy);
        IndexPreload _ = new IndexPreload(opened.db(), opened.options())) {
      RocksDB db = opened.db();
      awaitOnlyIndexesInCache(db);
      try (RocksView view = new RocksView(db, new CursorPool(db, false))) {
        for (int row = 0; row < ROWS; row += 7) {
          assertThat(view.get(key(row))).isEqualTo(VALUE);
        }
      }
      awaitOnlyIndexesInCache(db);

      db.put(key(ROWS / 2), VALUE);
      db.compactRange();
      awaitOnlyIndexesInCache(db);
    }
  }

  /** A filter has 1.25 bytes a key. */
  @Test
  void filtersThatOutgrowTheirRoomStopNewKeysAndThenTheStart() throws IOException {
    StoreOptions store = new StoreOptions(RocksStore.SMALL_MEMORY_BYTES, 0, 100_000);
    try (RocksStore open = RocksStore.create(folder, store)) {
      addShortKeys(open, 0, 60_000);
      assertThat(open.isShortOfMemory()).isFalse();
      addShortKeys(open, 60_000, 75_000);
      assertThat(open.isShortOfMemory()).isTrue();
    }
    try (RocksStore open = RocksStore.open(folder, store)) {
      assertThat(open.isShortOfMemory()).isTrue();
      addShortKeys(open, 75_000, 90_000);
    }

    assertThatThrownBy(() -> RocksStore.open(folder, store))
        .isInstanceOf(UnusableFolderException.class)
        .hasMessageContaining("Give this node more memory");
    try (RocksStore larger = RocksStore.open(folder, TIGHT)) {
      assertThat(larger.isShortOfMemory()).isFalse();
    }
  }

  /** A voter that is short of memory has to apply whatever the majority takes. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/voter-short-of-memory.md",
      withExceptions = UnusableFolderException.class)
  void aStoreThatWasFedPastItsRoomStillOpens() throws IOException {
    StoreOptions store = new StoreOptions(RocksStore.SMALL_MEMORY_BYTES, 0, 100_000);
    try (RocksStore open = RocksStore.create(folder, store)) {
      addShortKeys(open, 0, 90_000);
    }

    try (RocksStore open = RocksStore.open(folder, store)) {
      assertThat(open.isShortOfMemory()).isTrue();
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
      assertThat(opened.db().getLongProperty("rocksdb.block-cache-capacity"))
          .isEqualTo(held / 4 / 3);
      assertThat(opened.db().getLongProperty("rocksdb.estimate-table-readers-mem"))
          .isCloseTo(held, withinPercentage(5));
    }
  }

  private static void awaitOnlyIndexesInCache(RocksDB db) throws RocksDBException {
    long indexes =
        db.getPropertiesOfAllTables().values().stream().mapToLong(t -> t.getIndexSize()).sum();
    await()
        .untilAsserted(
            () ->
                assertThat(db.getLongProperty("rocksdb.block-cache-usage"))
                    .isCloseTo(indexes, withinPercentage(10)));
  }

  private static void addShortKeys(RocksStore store, int from, int to) {
    store.write(
        IntStream.range(from, to)
            .mapToObj(row -> new Row(ByteBuffer.allocate(4).putInt(row).array(), new byte[] {1}))
            .toList());
    store.flush();
  }

  private static byte[] key(int row) {
    return ByteBuffer.allocate(1023).putInt(row / 4).putInt(1019, row).array();
  }
}
