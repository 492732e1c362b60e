package quarry.meta.listenerstore;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.listenerstore.io.AioQueue;
import quarry.meta.listenerstore.io.DiskFolder;
import quarry.meta.listenerstore.io.ExecutorQueue;
import quarry.meta.listenerstore.io.Folder;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.read.PoolFetcher;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.namespace.store.Fetcher;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreView;

class RealDiskTest {
  private final RandomGenerator random = new SplittableRandom(11);

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void moreReadsThanTheQueueHoldsAreAnsweredWithAndWithoutDirectIo(boolean direct)
      throws IOException {
    Folder folder = new DiskFolder(directory, direct);
    Changes changes = new Changes(random);
    RunStore.create(folder);
    try (RunStore store =
        RunStore.open(folder, new PagePool(0), StoreLimits.DEFAULT, random::nextLong)) {
      IntStream.range(0, 150).forEach(_ -> store.write(changes.batch()));
    }
    PagePool pool = new PagePool(64 << 10);
    Deque<Runnable> tasks = new ArrayDeque<>();
    NavigableMap<byte[], byte[]> answers = new TreeMap<>(Arrays::compareUnsigned);

    try (RunStore store = RunStore.open(folder, pool, StoreLimits.DEFAULT, random::nextLong);
        StoreView view = store.view();
        AioQueue queue = new AioQueue(new ExecutorQueue(tasks::add, tasks::add))) {
      Fetcher fetcher = new PoolFetcher(pool, queue);
      changes.rows.keySet().forEach(key -> get(fetcher.start(view), key, answers));
      fetcher.submit();
      assertThat(tasks.isEmpty()).isEqualTo(direct);
      await()
          .pollInSameThread()
          .pollInterval(Duration.ofMillis(1))
          .until(
              () -> {
                queue.reap();
                while (!tasks.isEmpty()) {
                  tasks.remove().run();
                }
                return answers.size() == changes.rows.size();
              });
    }

    assertThat(Changes.text(answers)).isEqualTo(Changes.text(changes.rows));
  }

  @Test
  void readersSeeWholeWritesWhileMergesRunAndATinyPoolChurns() throws Exception {
    int keys = 3000;
    Folder folder = new DiskFolder(directory);
    RunStore.create(folder);
    PagePool pool = new PagePool(64 << 10);
    StoreLimits limits = new StoreLimits(16 << 10, 64 << 10, 100, 4, 0);
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    try (RunStore store = RunStore.open(folder, pool, limits, new Random(1)::nextLong);
        MaintenanceThreads _ = new MaintenanceThreads(store, failure::set);
        ExecutorService readers = Executors.newFixedThreadPool(3)) {
      List<CompletableFuture<Void>> checks = new ArrayList<>();
      Map<Integer, Integer> live = new TreeMap<>();
      for (int version = 0; version < 150; version++) {
        List<Row> batch = new ArrayList<>();
        for (int i = 0; i < 100; i++) {
          int key = random.nextInt(keys);
          boolean put = random.nextBoolean();
          boolean existed = (put ? live.put(key, version) : live.remove(key)) != null;
          Row.Prior prior = existed ? Row.Prior.PRESENT : Row.Prior.ABSENT;
          batch.add(new Row(bytes(key), put ? bytes(version) : null, prior));
        }
        store.write(batch);
        StoreView view = store.view();
        Map<Integer, Integer> expected = new TreeMap<>(live);
        checks.add(CompletableFuture.runAsync(() -> check(view, expected, pool), readers));
      }
      checks.forEach(CompletableFuture::join);
    }
    assertThat(failure.get()).isNull();
  }

  private static void check(StoreView view, Map<Integer, Integer> expected, PagePool pool) {
    try (view) {
      TestLoop loop = new TestLoop(pool, new SplittableRandom(0));
      List<String> rows = new ArrayList<>();
      expected.forEach((key, version) -> rows.add(Changes.text(bytes(key), bytes(version))));
      assertThat(Changes.text(view)).isEqualTo(rows);
      expected.forEach(
          (key, version) ->
              assertThat(loop.<byte @Nullable []>read(view, read -> read.get(bytes(key))))
                  .isEqualTo(bytes(version)));
    }
  }

  private static byte[] bytes(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }

  private static void get(Fetch fetch, byte[] key, Map<byte[], byte[]> answers) {
    byte[] value = fetch.get(key);
    if (fetch.isIncomplete()) {
      fetch.load(
          failure -> {
            assertThat(failure).isNull();
            get(fetch, key, answers);
          });
    } else {
      answers.put(key, requireNonNull(value));
    }
  }
}
