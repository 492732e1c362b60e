package quarry.meta.listenerstore;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.FileChecksum;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.FormatLevel;

/** Cuts the power before every change to the folder, with torn writes and lost names. */
class CrashTest {
  private static RunStore open(MemoryFolder folder, StoreLimits limits, RandomGenerator random) {
    RunStore store = RunStore.open(folder, new PagePool(1 << 16), limits, random::nextLong);
    store.followFormatLevel(() -> FormatLevel.NEWEST);
    return store;
  }

  private static List<String> rowsOf(MemoryFolder folder) {
    try (RunStore store = open(folder, StoreLimits.DEFAULT, new SplittableRandom(0));
        StoreView view = store.view()) {
      return Changes.text(view);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aCrashAtAnyStepKeepsWholeWritesAndAllThatWereFlushed(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    Changes changes = new Changes(random);
    MemoryFolder folder = new MemoryFolder();
    RunStore.create(folder);
    RunStore store = open(folder, new StoreLimits(2048, 32 << 10, 8, 4, 0), random);
    List<List<String>> sinceFlush = new ArrayList<>(List.of(List.of()));
    AtomicInteger crashes = new AtomicInteger();
    folder.setFaults(
        () -> {
          assertThat(sinceFlush).contains(rowsOf(folder.crash(random)));
          crashes.incrementAndGet();
        });

    for (int step = 0; step < 25; step++) {
      List<Row> batch = changes.batch();
      sinceFlush.add(Changes.text(changes.rows));
      store.write(batch);
      IntStream.range(0, random.nextInt(40)).forEach(_ -> store.maintain());
      if (random.nextInt(5) == 0) {
        store.flush();
        sinceFlush.subList(0, sinceFlush.size() - 1).clear();
      }
    }

    assertThat(crashes).hasValueGreaterThan(200);
  }

  @Test
  void aRangeWriterResumesAfterACrashAtAnyStep() {
    RandomGenerator random = new SplittableRandom(4);
    Changes changes = new Changes(random);
    IntStream.range(0, 12).forEach(_ -> changes.batch());
    MemoryFolder folder = new MemoryFolder();
    AtomicInteger resumed = new AtomicInteger();
    folder.setFaults(
        () -> {
          MemoryFolder left = folder.crash(random);
          resumed.addAndGet(convert(changes.rows, left, random));
          assertThat(rowsOf(left)).isEqualTo(Changes.text(changes.rows));
        });

    convert(changes.rows, folder, random);

    assertThat(resumed).hasValueGreaterThan(20);
    assertThat(folder.list()).hasSameSizeAs(RunStore.describe(folder));
  }

  @Test
  void aRunMayEndWithTheLongestKey() {
    NavigableMap<byte[], byte[]> rows = new Changes(new SplittableRandom(0)).rows;
    rows.put(new byte[PageFormat.MAX_KEY_BYTES], new byte[PageFormat.MAX_INLINE_BYTES]);
    MemoryFolder folder = new MemoryFolder();

    convert(rows, folder, new SplittableRandom(0));

    assertThat(rowsOf(folder)).isEqualTo(Changes.text(rows));
  }

  @Test
  void aCheckpointOutlivesItsStoreAndKnowsItsChecksums() throws IOException {
    RandomGenerator random = new SplittableRandom(5);
    Changes changes = new Changes(random);
    MemoryFolder folder = new MemoryFolder();
    RunStore.create(folder);
    RunStore store = open(folder, Changes.tinyLimits(random), random);
    IntStream.range(0, 40).forEach(_ -> store.write(changes.batch()));
    store.flush();
    List<String> expected = Changes.text(changes.rows);
    MemoryFolder checkpoint = new MemoryFolder();

    List<FileInfo> files = store.checkpoint(checkpoint);
    IntStream.range(0, 40).forEach(_ -> store.write(changes.batch()));
    store.close();

    assertThat(rowsOf(checkpoint.crash(random))).isEqualTo(expected);
    assertThat(files).isEqualTo(RunStore.describe(checkpoint)).hasSameSizeAs(checkpoint.list());
    for (FileInfo file : files) {
      byte[] bytes = checkpoint.read(file.name());
      long checksum = new FileChecksum().update(bytes, bytes.length).value();
      assertThat(file).isEqualTo(new FileInfo(file.name(), bytes.length, checksum));
    }
  }

  @Test
  void aFullDiskStopsTheStoreWithoutDamageAndItOpensAgainWithItsRubbishGone() {
    RandomGenerator random = new SplittableRandom(6);
    Changes changes = new Changes(random);
    MemoryFolder folder = new MemoryFolder();
    RunStore.create(folder);
    RunStore store = open(folder, StoreLimits.DEFAULT, random);
    IntStream.range(0, 40).forEach(_ -> store.write(changes.batch()));
    store.flush();
    List<String> flushed = Changes.text(changes.rows);
    long used = folder.usedBytes();
    folder.setCapacity(used + PageFormat.SIZE);
    store.write(changes.batch());

    assertThatThrownBy(store::flush)
        .isInstanceOfSatisfying(StoreException.class, e -> assertThat(e.damaged()).isFalse())
        .hasMessageContaining("No space left");
    assertThatThrownBy(() -> store.write(changes.batch())).isInstanceOf(StoreException.class);
    store.close();

    assertThat(rowsOf(folder)).isEqualTo(flushed);
    assertThat(folder.usedBytes()).isEqualTo(used);
  }

  /**
   * Writes three ranges, of which the last is empty. Returns how many went on from earlier work.
   */
  private static int convert(
      NavigableMap<byte[], byte[]> rows, MemoryFolder folder, RandomGenerator random) {
    List<byte[]> bounds = List.of(new byte[0], new byte[] {'c'}, Changes.end(), Changes.end());
    StoreLimits limits = new StoreLimits(1, 4 * PageFormat.SIZE, 8, 1, 0);
    int resumed = 0;
    if (!RunStore.isStore(folder)) {
      RangeWriter.deleteUnfinishedRuns(folder);
      assertThat(folder.list().stream().filter(name -> name.endsWith(".run")))
          .hasSize(
              IntStream.range(0, 3)
                  .map(range -> RangeWriter.open(folder, range, limits, () -> 0).files().size())
                  .sum());
    }
    for (int range = 0; range < 3 && !RunStore.isStore(folder); range++) {
      try (RangeWriter writer = RangeWriter.open(folder, range, limits, random::nextLong)) {
        if (!writer.isFinished()) {
          byte[] last = writer.lastDurableKey();
          resumed += last == null ? 0 : 1;
          rows.subMap(last == null ? bounds.get(range) : Keys.after(last), bounds.get(range + 1))
              .forEach((key, value) -> writer.add(key, key.length, value, value.length));
          writer.finish();
        }
      }
    }
    RangeWriter.assemble(folder, 3);
    return resumed;
  }
}
