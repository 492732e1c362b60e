package quarry.meta.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Row;
import quarry.meta.storage.log.Logs;
import quarry.meta.storage.rocks.RocksStore;
import quarry.meta.storage.rocks.StoreOptions;

/** Installing a checkpoint opens the new store before it closes the old one. */
class LiveStoreTest {
  private final Disk disk = CrashDisk.withoutSyncs();
  private final List<DiskStore> installed = new ArrayList<>();

  @TempDir Path temp;
  private Path checkpoint;
  private long indexBytes;

  @BeforeEach
  void makeAStoreAndACheckpoint() throws IOException {
    List<Row> rows =
        IntStream.range(0, 20_000)
            .mapToObj(row -> new Row(Keys.numbered(Keys.OBJECT, row), new byte[] {1}))
            .toList();
    LiveStore.create(disk, temp.resolve("state"), options(Long.MAX_VALUE), s -> s.write(rows));
    checkpoint = temp.resolve("checkpoint");
    try (LiveStore store = open(Long.MAX_VALUE)) {
      store.checkpoint(checkpoint);
    }
    indexBytes = RocksStore.readIndexBytes(checkpoint);
  }

  @Test
  void switchesWhenBothStoresIndexesFit() throws IOException {
    try (LiveStore store = open(3 * indexBytes)) {
      store.switchTo(checkpoint);
      assertThat(installed).containsExactly(store.store());
    }
  }

  @Test
  void failsInAWayThatReopeningCuresWhenOnlyOneFits() throws IOException {
    try (LiveStore store = open(indexBytes * 3 / 2)) {
      assertThatThrownBy(() -> store.switchTo(checkpoint))
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("do not fit in memory together");
      assertThat(installed).isEmpty();
    }
  }

  private LiveStore open(long room) throws IOException {
    return new LiveStore(
        disk,
        temp.resolve("state"),
        options(room),
        new ReplicaStorage.Host(Runnable::run, installed::add, _ -> {}));
  }

  private StorageOptions options(long room) {
    StoreOptions store = new StoreOptions(RocksStore.SMALL_MEMORY_BYTES, 0, room, true);
    return new StorageOptions(temp, "c", "l1", false, Logs.TINY, store, temp.resolve("marks"));
  }
}
