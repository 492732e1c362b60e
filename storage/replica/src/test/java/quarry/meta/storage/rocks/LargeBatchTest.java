package quarry.meta.storage.rocks;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.storage.Calls;

/** Batches that are larger than RocksDB's write buffer, and so become table files directly. */
class LargeBatchTest {
  private static final long MEMORY = 4 << 20;
  private static final int ROWS = 3000;
  private static final int VALUE_BYTES = 1000;

  @TempDir Path folder;
  private Path live;

  @BeforeEach
  void create() throws IOException {
    live = folder.resolve("live");
    RocksStore.create(live, StoreOptions.SMALL).close();
  }

  @Test
  void olderViewsDoNotSeeALargeBatchAndLaterWritesReplaceIt() throws IOException {
    try (RocksStore store = open(live)) {
      store.write(List.of(new Row(key(0), value(1)), new Row(key(ROWS), value(1))));
      try (StoreView first = requireNonNull(store.lastingView())) {
        store.write(rows(2));
        store.write(List.of(new Row(key(ROWS), null)));
        try (StoreView second = requireNonNull(store.lastingView())) {
          store.write(List.of(new Row(key(0), value(3))));
          try (StoreView third = requireNonNull(store.lastingView())) {
            assertThat(marks(third)).hasSize(ROWS).startsWith(3, 2).endsWith(2);
          }
          assertThat(marks(second)).hasSize(ROWS).containsOnly(2);
        }
        assertThat(marks(first)).containsExactly(1, 1);
        assertThat(first.get(key(1))).isNull();
      }
    }
  }

  @Test
  void aLargeBatchIsDurableTogetherWithEverythingBeforeIt() throws IOException {
    try (RocksStore store = open(live)) {
      store.write(List.of(new Row(key(2 * ROWS), value(1))));
      awaitWritten(store);
      assertThat(store.getFlushed(key(2 * ROWS))).isNull();
      store.write(rows(2));
      awaitWritten(store);
      assertThat(store.getFlushed(key(0))).isEqualTo(value(2));
      assertThat(store.getFlushed(key(2 * ROWS))).isEqualTo(value(1));
    }
  }

  @Test
  void aCheckpointHoldsALargeBatchThatWasStillGathering() throws IOException {
    Path checkpoint = folder.resolve("checkpoint");
    try (RocksStore store = open(live)) {
      store.write(rows(1));
      store.checkpoint(checkpoint);
    }
    Calls.verifyTables(checkpoint);
    try (RocksStore copy = open(checkpoint);
        StoreView view = copy.view()) {
      assertThat(marks(view)).hasSize(ROWS).containsOnly(1);
    }
  }

  @Test
  void aLinkThatACrashLeftToALiveTableIsNotWrittenThrough() throws IOException {
    try (RocksStore store = open(live)) {
      store.write(rows(1));
    }
    try (Stream<Path> files = Files.list(live)) {
      Path table = files.filter(file -> file.toString().endsWith(".sst")).findAny().orElseThrow();
      Files.createLink(live.resolve("incoming.tmp"), table);
    }
    try (RocksStore store = open(live);
        StoreView before = store.view()) {
      store.write(rows(2));
      awaitWritten(store);
      assertThat(marks(before)).hasSize(ROWS).containsOnly(1);
    }
  }

  private static RocksStore open(Path path) throws IOException {
    return RocksStore.open(path, new StoreOptions(MEMORY, 64 << 20, MEMORY));
  }

  private static void awaitWritten(RocksStore store) {
    try (StoreView view = requireNonNull(store.lastingView())) {
      view.get(key(0));
    }
  }

  private static List<Row> rows(int mark) {
    return IntStream.range(0, ROWS).mapToObj(i -> new Row(key(i), value(mark))).toList();
  }

  private static byte[] key(int number) {
    return Keys.numbered((byte) 1, number);
  }

  private static byte[] value(int mark) {
    byte[] value = new byte[VALUE_BYTES];
    Arrays.fill(value, (byte) mark);
    return value;
  }

  private static List<Integer> marks(StoreView view) {
    List<Integer> marks = new ArrayList<>();
    try (StoreCursor cursor = view.cursor(new byte[0], new byte[] {2})) {
      while (cursor.next()) {
        marks.add((int) cursor.valueBuffer()[0]);
      }
    }
    return marks;
  }
}
