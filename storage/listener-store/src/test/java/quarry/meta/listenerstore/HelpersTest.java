package quarry.meta.listenerstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.listenerstore.io.DiskFolder;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.FormatLevel;

/** Several merges at once, in a deep store that is always behind. */
class HelpersTest {
  private static final int KEYS = 4000;
  private static final StoreLimits LIMITS = new StoreLimits(4 << 10, 32 << 10, 8, 4, 0);

  /** Every batch writes its number here. */
  private static final byte[] BATCH = {'a'};

  private final MemoryFolder folder = new MemoryFolder();
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  /** What the store held after each batch. */
  private final List<List<String>> states = new ArrayList<>();

  private final Random random = new Random(0);

  @TempDir Path directory;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("store.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void inAnyOrderOfStepsAViewOrACrashHasWholeWritesAndAllThatWereFlushed(int seed) {
    random.setSeed(seed);
    RunStore store = load(folder, seed % 3 == 2 ? FormatLevel.OLDEST_SERVED : FormatLevel.NEWEST);
    AtomicInteger crashesAmidMerges = new AtomicInteger();
    folder.setFaults(
        () -> {
          if (random.nextInt(200) == 0) {
            int flushed = number(store.getFlushed(BATCH));
            assertThat(checkedBatchOf(folder.crash(random))).isGreaterThanOrEqualTo(flushed);
            crashesAmidMerges.addAndGet(store.mergesInHand() > 1 ? 1 : 0);
          }
        });
    int mostMerges = 0;

    for (int step = 0; step < 150; step++) {
      store.write(batch());
      // Some helpers stand still for long, in the middle of a merge.
      int awake = 1 + step / 10 % RunStore.MAX_HELPERS;
      for (int i = random.nextInt(60); i > 0; i--) {
        int worker = random.nextInt(awake + 1);
        var _ = worker == 0 ? store.maintain() : store.help(worker);
        mostMerges = Math.max(mostMerges, store.mergesInHand());
      }
      try (StoreView view = store.view()) {
        assertThat(Changes.text(view)).isEqualTo(states.getLast());
        assertThat(view.weigh(new byte[0], Changes.end())).isEqualTo(rows.size());
      }
    }
    while (store.maintain()) {}

    assertThat(mostMerges).isGreaterThan(2);
    assertThat(crashesAmidMerges).hasValueGreaterThan(10);
    assertThat(store.mergesInHand()).isZero();
    assertThat(store.needsHelp()).isFalse();
    assertThat(folder.list()).hasSameSizeAs(RunStore.describe(folder));
  }

  @Test
  void helpersDoNothingWhileMergesKeepUp() {
    RunStore store = load(folder, FormatLevel.NEWEST);
    for (int step = 0; step < 100; step++) {
      store.write(batch());
      do {
        assertThat(store.help(1)).isFalse();
      } while (store.maintain());
    }
  }

  @Test
  void helpersStartNoMergeOnAShortDisk() {
    RunStore store = load(folder, FormatLevel.NEWEST);
    store.setShortOfSpace(true);
    for (int step = 0; step < 100; step++) {
      store.write(batch());
      int before = store.mergesInHand();
      while (store.help(1)) {
        assertThat(store.mergesInHand()).isEqualTo(before);
      }
    }
    assertThat(store.needsHelp()).isTrue();
  }

  @Test
  void aHelperThatFailsStopsTheStoreAndLeavesItWhole() {
    RunStore store = load(folder, FormatLevel.NEWEST);
    while (store.mergesInHand() < 3) {
      store.write(batch());
      var _ = store.help(1) && store.help(2);
    }
    folder.setFaults(
        () -> {
          throw new IOException("Input/output error");
        });

    assertThatThrownBy(
            () -> {
              while (store.help(1)) {}
            })
        .isInstanceOf(StoreException.class);

    folder.setFaults(() -> {});
    assertThatThrownBy(() -> store.help(2)).isInstanceOf(StoreException.class);
    assertThatThrownBy(() -> store.write(batch())).isInstanceOf(StoreException.class);
    store.close();
    assertThat(checkedBatchOf(folder)).isPositive();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void onRealThreadsEveryViewCheckpointAndCrashIsWhole(int seed) {
    random.setSeed(seed);
    Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    try (RunStore store = load(folder, FormatLevel.NEWEST);
        var _ = new MaintenanceThreads(store, RunStore.MAX_HELPERS, failures::add)) {
      for (int step = 0; step < 30; step++) {
        writeAndCheck(store);
        int flushed = number(store.getFlushed(BATCH));
        MemoryFolder checkpoint = new MemoryFolder();
        store.checkpoint(checkpoint);
        assertThat(checkedBatchOf(folder.crash(random))).isGreaterThanOrEqualTo(flushed);
        assertThat(checkedBatchOf(checkpoint)).isGreaterThanOrEqualTo(flushed);
      }
    }
    assertThat(failures).isEmpty();
    assertThat(checkedBatchOf(folder)).isEqualTo(states.size() - 1);
  }

  @Test
  void aStoreOnARealDiskClosesWhileHelpersMerge() throws IOException {
    Folder disk = new DiskFolder(directory);
    load(disk, FormatLevel.NEWEST).close();
    Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    for (int step = 0; step < 5; step++) {
      RunStore store = open(disk, FormatLevel.NEWEST);
      try (var _ = new MaintenanceThreads(store, RunStore.MAX_HELPERS, failures::add);
          store) {
        writeAndCheck(store);
      }
      assertThat(checkedBatchOf(disk)).isEqualTo(states.size() - 1);
    }
    assertThat(failures).isEmpty();
  }

  /** The batches are drawn first, so that they arrive faster than they can be merged. */
  private void writeAndCheck(RunStore store) {
    List<String> before = states.getLast();
    try (StoreView pin = requireNonNull(store.lastingView())) {
      IntStream.range(0, 8).mapToObj(_ -> batch()).toList().forEach(store::write);
      try (StoreView view = store.view()) {
        assertThat(Changes.text(view)).isEqualTo(states.getLast());
      }
      assertThat(Changes.text(pin)).isEqualTo(before);
    }
  }

  /** Returns the last batch that a folder's store has, which must have just the rows of then. */
  private int checkedBatchOf(Folder files) {
    try (RunStore store = open(files, FormatLevel.NEWEST);
        StoreView view = store.view()) {
      int batch = number(view.get(BATCH));
      assertThat(Changes.text(view)).isEqualTo(states.get(batch));
      return batch;
    }
  }

  private RunStore load(Folder files, int level) {
    rows.put(BATCH, key(0));
    IntStream.range(0, KEYS).forEach(number -> rows.put(key(2 * number), key(number)));
    states.add(Changes.text(rows));
    try (RangeWriter out = RangeWriter.open(files, 0, LIMITS, random::nextLong)) {
      rows.forEach((key, value) -> out.add(key, key.length, value, value.length));
      out.finish();
    }
    RangeWriter.assemble(files, 1);
    return open(files, level);
  }

  private RunStore open(Folder files, int level) {
    RunStore store =
        RunStore.open(
            files, new PagePool(1 << 18), LIMITS, new Random(random.nextLong())::nextLong);
    store.followFormatLevel(() -> level);
    return store;
  }

  /** Most stay within a narrow range, so that the upper levels have gaps. */
  private List<Row> batch() {
    List<Row> batch = new ArrayList<>(List.of(new Row(BATCH, key(states.size()), Prior.PRESENT)));
    rows.put(BATCH, key(states.size()));
    int width = (2 * KEYS) >> random.nextInt(5);
    int first = random.nextInt(2 * KEYS - width + 1);
    for (int i = 0; i < 40; i++) {
      byte[] key = key(first + random.nextInt(width));
      byte[] value = random.nextInt(3) == 0 ? null : key(random.nextInt(KEYS));
      boolean existed = (value == null ? rows.remove(key) : rows.put(key, value)) != null;
      batch.add(new Row(key, value, existed ? Prior.PRESENT : Prior.ABSENT));
    }
    states.add(Changes.text(rows));
    return batch;
  }

  private static byte[] key(int number) {
    return ("t/" + (1_000_000 + number)).getBytes(UTF_8);
  }

  private static int number(byte @Nullable [] key) {
    return Integer.parseInt(new String(requireNonNull(key), UTF_8).substring(2)) - 1_000_000;
  }
}
