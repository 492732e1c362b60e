package quarry.meta.listenerstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.FormatLevel;

/**
 * The node's own threads flush and merge a deep store, and the power is cut before each of their
 * syncs. Every view, pin, checkpoint and crash must hold what RocksDB held after the same batch.
 */
class ThreadsAgainstRocksDbTest {
  private static final int KEYS = 1500;
  private static final StoreLimits LIMITS = new StoreLimits(2 << 10, 32 << 10, 8, 4, 0);

  /** Every batch writes its number here. */
  private static final byte[] BATCH = {'a'};

  /** What a power cut left, at a time when a batch had been reported as flushed. */
  private record Crash(MemoryFolder files, int flushed) {}

  private record Pin(StoreView view, int batch) {}

  /** What RocksDB held after each batch. */
  private final List<List<String>> states = new ArrayList<>();

  private final MemoryFolder folder = new MemoryFolder();
  private final Queue<Crash> crashes = new ConcurrentLinkedQueue<>();
  private final Set<Thread> syncers = ConcurrentHashMap.newKeySet();
  private final Deque<Pin> pins = new ArrayDeque<>();
  private final Random random = new Random();

  @TempDir Path directory;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("store.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void noDeletedKeyComesBackAndNoFlushedOneIsLost(int seed) throws RocksDBException {
    random.setSeed(seed);
    Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    RunStore.create(folder);
    try (Options options = new Options().setCreateIfMissing(true);
        RocksDB rocks = RocksDB.open(options, directory.toString());
        RunStore store = open(folder)) {
      store.followFormatLevel(() -> seed % 4 == 3 ? FormatLevel.OLDEST_SERVED : FormatLevel.NEWEST);
      store.write(batch(rocks, IntStream.range(0, KEYS).map(number -> 2 * number)));
      store.flush();
      cutPowerBeforeEachSync(store, new Random(seed));
      int workers = MaintenanceThreads.MAX_WORKERS - seed % MaintenanceThreads.MAX_WORKERS;
      try (var _ = new MaintenanceThreads(store, workers, failures::add)) {
        for (int round = 0; round < 6; round++) {
          writeBurst(store, rocks);
          check(store);
        }
        assertThat(syncers).isNotEmpty().doesNotContain(Thread.currentThread());
      }
      pins.forEach(pin -> pin.view.close());
      folder.setFaults(() -> {});
    }
    checkCrashes();
    assertThat(failures).isEmpty();
    assertThat(checkedBatchOf(folder)).isEqualTo(states.size() - 1);
  }

  private void cutPowerBeforeEachSync(RunStore store, Random tears) {
    folder.setFaults(
        new MemoryFolder.Faults() {
          @Override
          public void beforeChange() {}

          @Override
          public void beforeSync() {
            syncers.add(Thread.currentThread());
            int flushed = numberIn(store.getFlushed(BATCH));
            crashes.add(new Crash(folder.crash(tears), flushed));
          }
        });
  }

  /** The batches are drawn first, so that they arrive faster than they can be merged. */
  private void writeBurst(RunStore store, RocksDB rocks) throws RocksDBException {
    int number = states.size();
    List<List<Row>> batches = new ArrayList<>();
    while (batches.size() < 20) {
      // Most stay within a narrow range, so that the upper levels have gaps.
      int width = (2 * KEYS) >> random.nextInt(5);
      int first = random.nextInt(2 * KEYS - width + 1);
      batches.add(batch(rocks, random.ints(30, first, first + width)));
    }
    for (List<Row> batch : batches) {
      store.write(batch);
      try (StoreView view = store.view()) {
        assertThat(Changes.text(view)).isEqualTo(states.get(number));
      }
      if (random.nextInt(8) == 0) {
        pins.add(new Pin(requireNonNull(store.lastingView()), number));
      }
      number++;
    }
  }

  private void check(RunStore store) {
    int flushed = numberIn(store.getFlushed(BATCH));
    MemoryFolder checkpoint = new MemoryFolder();
    store.checkpoint(checkpoint);
    assertThat(checkedBatchOf(checkpoint.crash(new Random(flushed))))
        .isGreaterThanOrEqualTo(flushed);
    pins.forEach(pin -> assertThat(Changes.text(pin.view)).isEqualTo(states.get(pin.batch)));
    while (pins.size() > 2) {
      pins.remove().view.close();
    }
    checkCrashes();
  }

  /** Only those so far, so that the threads still have work when the next burst begins. */
  private void checkCrashes() {
    for (int left = crashes.size(); left > 0; left--) {
      Crash crash = crashes.remove();
      assertThat(checkedBatchOf(crash.files)).isGreaterThanOrEqualTo(crash.flushed);
    }
  }

  /** Returns the last batch that a folder's store has, which must have just the rows of then. */
  private int checkedBatchOf(MemoryFolder files) {
    try (RunStore store = RunStore.openReadOnly(files);
        StoreView view = store.view()) {
      int batch = numberIn(view.get(BATCH));
      assertThat(Changes.text(view)).isEqualTo(states.get(batch));
      return batch;
    }
  }

  /** Writes some keys to RocksDB, and returns the same as rows. */
  private List<Row> batch(RocksDB rocks, IntStream numbers) throws RocksDBException {
    List<Row> rows = new ArrayList<>();
    rows.add(change(rocks, BATCH, bytes(states.size())));
    for (int number : numbers.toArray()) {
      byte[] key = ("t/" + (1_000_000 + number)).getBytes(UTF_8);
      boolean deletes = !states.isEmpty() && random.nextBoolean();
      rows.add(change(rocks, key, deletes ? null : bytes(random.nextInt())));
    }
    List<String> state = new ArrayList<>();
    try (RocksIterator all = rocks.newIterator()) {
      for (all.seekToFirst(); all.isValid(); all.next()) {
        state.add(Changes.text(all.key(), all.value()));
      }
    }
    states.add(state);
    return rows;
  }

  private static Row change(RocksDB rocks, byte[] key, byte @Nullable [] value)
      throws RocksDBException {
    Prior prior = rocks.get(key) == null ? Prior.ABSENT : Prior.PRESENT;
    if (value == null) {
      rocks.delete(key);
    } else {
      rocks.put(key, value);
    }
    return new Row(key, value, prior);
  }

  private RunStore open(MemoryFolder files) {
    return RunStore.open(
        files, new PagePool(1 << 18), LIMITS, new Random(random.nextLong())::nextLong);
  }

  private static byte[] bytes(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }

  private static int numberIn(byte @Nullable [] value) {
    return ByteBuffer.wrap(requireNonNull(value)).getInt();
  }
}
