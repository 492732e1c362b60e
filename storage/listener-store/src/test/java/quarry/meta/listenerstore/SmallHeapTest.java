package quarry.meta.listenerstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.read.LastingView;
import quarry.meta.listenerstore.read.LayerView;
import quarry.meta.listenerstore.run.RunSummary;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;

/** What a store with the buffers of a small heap holds in it. */
class SmallHeapTest {
  private static final StoreLimits LIMITS = StoreLimits.DEFAULT.withBufferBytes(1 << 20);

  private final MemoryFolder folder = new MemoryFolder();
  private final RunStore store = open(folder);

  @Test
  void tinyRowsEndARunByTheirNumber() throws IOException {
    store.write(rows(0, 200_000));
    store.flush();

    assertThat(folder.list().stream().filter(name -> name.endsWith(RunSummary.SUFFIX)))
        .hasSizeGreaterThan(4);
    try (StoreView view = store.view()) {
      assertThat(Changes.text(view).size()).isEqualTo(200_000);
    }
  }

  @Test
  void tinyRowsFillABufferByTheirNumber() {
    for (int from = 0; from < 30_000; from += 1000) {
      store.write(rows(from, from + 1000));
    }

    assertThat(store.getFlushed(key(0))).isNotNull();
  }

  @Test
  void onlyAHeavyWriteHasTheBuffersFlushedFirst() {
    store.write(rows(0, 1));

    assertThat(store.makeRoomFor(100_000)).isFalse();
    assertThat(store.getFlushed(key(0))).isNull();
    assertThat(store.makeRoomFor(3 << 20)).isTrue();
    assertThat(store.getFlushed(key(0))).isNotNull();
  }

  @Test
  void aHeavyWriteAlsoHasThePinsBuffersCopiedFirst() {
    store.write(rows(0, 1000));
    try (StoreView pin = store.lastingView()) {
      store.makeRoomFor(LIMITS.bufferBytes());

      try (LayerView layers = requireNonNull(((LastingView) pin).acquire())) {
        assertThat(layers.buffers()).isEmpty();
      }
      assertThat(Changes.text(pin)).hasSize(1000);
    }
  }

  @Test
  void aViewIsOutdatedOnceItCouldKeepTwoFlushedBuffers() {
    store.write(rows(0, 1));
    try (StoreView view = store.view()) {
      store.flush();
      assertThat(view.isOutdated()).isFalse();

      store.write(rows(1, 2));
      store.flush();
      assertThat(view.isOutdated()).isTrue();
    }
  }

  @Test
  void threadsThatScanInTurnAllocateOneReadAheadBetweenThem() {
    SplittableRandom random = new SplittableRandom(2);
    for (int i = 0; i < 3000; i++) {
      store.write(List.of(new Row(key(i), randomValue(random), Row.Prior.ABSENT)));
    }
    store.close();
    try (RunStore cold = RunStore.open(folder, new PagePool(64 << 10), LIMITS, random::nextLong);
        StoreView view = cold.view()) {
      List<Long> allocated =
          IntStream.range(0, 12).mapToObj(_ -> bytesAllocatedByNewThreadsScan(view)).toList();

      assertThat(allocated.getLast()).isLessThan(128 << 10);
    }
  }

  @Test
  void threadsThatScanAtOnceEachGetEveryRow() {
    SplittableRandom random = new SplittableRandom(3);
    for (int i = 0; i < 2000; i++) {
      store.write(List.of(new Row(key(i * 7 % 2000), randomValue(random), Row.Prior.ABSENT)));
    }
    store.close();
    try (RunStore cold = RunStore.open(folder, new PagePool(64 << 10), LIMITS, random::nextLong);
        StoreView view = cold.view();
        ExecutorService threads = Executors.newFixedThreadPool(24)) {
      List<String> alone = Changes.text(view);

      var scans =
          IntStream.range(0, 24)
              .mapToObj(
                  _ ->
                      CompletableFuture.supplyAsync(
                          () -> alone.equals(Changes.text(view)), threads))
              .toList();

      assertThat(alone).hasSize(2000);
      assertThat(scans).allMatch(CompletableFuture::join);
    }
  }

  private static byte[] randomValue(SplittableRandom random) {
    byte[] value = new byte[900];
    random.nextBytes(value);
    return value;
  }

  private static long bytesAllocatedByNewThreadsScan(StoreView view) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    Supplier<Long> scan =
        () -> {
          try (StoreCursor cursor = view.cursor(new byte[0], Changes.end())) {
            while (cursor.next()) {}
          }
          return threads.getCurrentThreadAllocatedBytes();
        };
    return CompletableFuture.supplyAsync(scan, task -> new Thread(task).start()).join();
  }

  @Test
  void aDrainedListGivesUpItsRowsAndTheStoreHoldsThemAll() {
    List<Row> rows = new ArrayList<>(rows(0, 1001));
    try (RunStore written = open(new MemoryFolder())) {
      written.write(rows);

      store.drain(rows);

      assertThat(rows).isEmpty();
      try (StoreView drained = store.view();
          StoreView expected = written.view()) {
        assertThat(Changes.text(drained)).hasSize(1001).isEqualTo(Changes.text(expected));
      }
    }
  }

  @Test
  void longFolderNamesTakeLittleOfTheHeapAndAreAllFound() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    NavigableMap<byte[], byte[]> model = new TreeMap<>(Arrays::compareUnsigned);
    for (int i = 0; i < 2000; i++) {
      String name = "o" + new String(random.ints(1000, 'A', 'z').toArray(), 0, 1000);
      for (int file = 0; file < 7; file++) {
        byte[] value = new byte[900];
        random.nextBytes(value);
        model.put((name + "/" + file).getBytes(UTF_8), value);
      }
    }
    store.write(
        model.keySet().stream()
            .map(key -> new Row(key, model.get(key), Row.Prior.ABSENT))
            .toList());
    store.close();
    long runs = folder.list().stream().filter(name -> name.endsWith(RunSummary.SUFFIX)).count();
    PagePool pool = new PagePool(300 << 10);
    TestLoop loop = new TestLoop(pool, random);

    try (RunStore reopened = RunStore.open(folder, pool, LIMITS, random::nextLong);
        StoreView view = reopened.view()) {
      List<byte[]> inHeap = reopened.splits(100_000);
      assertThat(inHeap.stream().mapToLong(key -> key.length).sum())
          .isPositive()
          .isLessThan(runs * 4096 + reopened.usage().liveBytes() / 1000);
      assertThat(inHeap).isSortedAccordingTo(Arrays::compareUnsigned);
      for (byte[] key : model.keySet()) {
        assertThat(view.get(key)).isEqualTo(model.get(key));
        byte[] from = Arrays.copyOf(key, key.length + random.nextInt(-2, 2));
        byte[] found = loop.<byte @Nullable []>read(view, rows -> keyFrom(rows, from));
        assertThat(found).isEqualTo(model.ceilingKey(from));
      }
    }
  }

  private static byte @Nullable [] keyFrom(StoreView rows, byte[] from) {
    try (StoreCursor cursor = rows.cursor(from, new byte[] {'p'})) {
      return cursor.next() ? cursor.copyKey() : null;
    }
  }

  private static RunStore open(MemoryFolder folder) {
    RunStore.create(folder);
    return RunStore.open(folder, new PagePool(1 << 20), LIMITS, new SplittableRandom(1)::nextLong);
  }

  private static byte[] key(int number) {
    return Integer.toString(10_000_000 + number).getBytes(UTF_8);
  }

  private static List<Row> rows(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(i -> new Row(key(i), new byte[1], Row.Prior.ABSENT))
        .toList();
  }
}
