package quarry.meta.storage.convert;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.storage.Calls.contents;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.listenerstore.RangeWriter;
import quarry.meta.listenerstore.RunStore;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.storage.Disk;
import quarry.meta.storage.rocks.DrainedStore;
import quarry.meta.storage.rocks.RocksStore;
import quarry.meta.storage.rocks.StoreOptions;

class RangeConverterTest {
  private static final byte[] FIRST = {};
  private static final byte[] END = {-1};
  private static final StoreLimits LIMITS = new StoreLimits(1 << 20, 16 << 10, 20, 256, 0);

  private final Random random = new Random(1);

  /** Loses every row that it is allowed to, at once and for good. */
  private record Forgetful(MemoryStore store) implements RowSource {
    @Override
    public StoreCursor cursor(byte[] from, byte[] to) {
      return store.view().cursor(from, to);
    }

    @Override
    public void drop(byte[] from, byte[] through) {
      List<Row> deletes = new ArrayList<>();
      try (StoreCursor row = cursor(from, Arrays.copyOf(through, through.length + 1))) {
        while (row.next()) {
          deletes.add(new Row(row.copyKey(), null));
        }
      }
      store.write(deletes);
    }
  }

  @Test
  void aPowerCutAtAnyStepLosesNoRowThoughTheSourceIsDeletedOnTheWay() {
    MemoryStore whole = new MemoryStore();
    whole.write(rows(0, 400));
    for (int steps = 0; ; steps++) {
      Forgetful source = new Forgetful(whole.copy());
      MemoryFolder folder = new MemoryFolder();
      int[] left = {steps};
      folder.setFaults(
          () -> {
            if (left[0]-- <= 0) {
              throw new IOException("the power is cut");
            }
          });
      try {
        convert(source, folder);
        assertThat(contents(source.store())).isEmpty();
        assertThat(steps).isGreaterThan(30);
        return;
      } catch (StoreException cut) {
        MemoryFolder after = folder.crash(random);
        assertThat(convert(source, after)).as("cut at step %d", steps).isEqualTo(contents(whole));
      }
    }
  }

  @Test
  void rocksDbShrinksBehindTheConverterAndBringsNoOldRowBack(@TempDir Path folder)
      throws IOException {
    List<String> expected;
    try (RocksStore store = RocksStore.create(folder, StoreOptions.SMALL)) {
      // Ranges in order, as a load makes them, so that RocksDB moves each table down whole.
      for (int table = 0; table < 32; table++) {
        store.write(rows(500 * table, 500 * (table + 1)));
        store.flush();
      }
      List<Row> later = new ArrayList<>();
      for (int row = 0; row < 16_000; row += 7) {
        later.add(new Row(Keys.numbered(Keys.OBJECT, row), row % 2 == 0 ? null : new byte[] {1}));
      }
      store.write(later);
      store.flush();
      expected = contents(store);
    }
    long before = tableBytes(folder);

    try (DrainedStore source = new DrainedStore(folder)) {
      assertThat(convert(source, new MemoryFolder())).isEqualTo(expected);
    }
    assertThat(tableBytes(folder)).isLessThan(before / 2);
  }

  private List<String> convert(RowSource source, Folder folder) {
    if (!RunStore.isStore(folder)) {
      try (RangeWriter writer = RangeWriter.open(folder, 0, LIMITS, random::nextLong)) {
        new RangeConverter(source, FIRST, END, writer).run(() -> false);
      }
    }
    RangeWriter.assemble(folder, 1);
    try (RunStore store = RunStore.openReadOnly(folder)) {
      return contents(store);
    }
  }

  private List<Row> rows(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(
            row -> {
              byte[] value = new byte[1 + random.nextInt(200)];
              random.nextBytes(value);
              return new Row(Keys.numbered(Keys.OBJECT, row), value);
            })
        .toList();
  }

  private static long tableBytes(Path folder) throws IOException {
    long bytes = 0;
    for (Path file : Disk.list(folder)) {
      bytes += file.toString().endsWith(".sst") ? Files.size(file) : 0;
    }
    return bytes;
  }
}
