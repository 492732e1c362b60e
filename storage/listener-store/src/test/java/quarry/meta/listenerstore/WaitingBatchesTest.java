package quarry.meta.listenerstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.page.PlaceHints;
import quarry.meta.listenerstore.read.LayerView;
import quarry.meta.listenerstore.run.KeyHash;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.store.PlainBatchReader;
import quarry.meta.namespace.store.ReadBatch;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.wire.ObjectRecord;

/** Batches that wait for the disk, where the pool holds about a tenth of the store. */
class WaitingBatchesTest {
  private static final int KEYS = 100_000;
  private static final int FOLDER = 200;

  private final RandomGenerator random = new SplittableRandom(3);
  private final PagePool pool = new PagePool(500 << 10);
  private final TestLoop loop = new TestLoop(pool, random);
  private final byte[] @Nullable [] values = new byte[KEYS][];
  private final RunStore store;

  WaitingBatchesTest() {
    MemoryFolder folder = new MemoryFolder();
    RunStore.create(folder);
    try (RunStore first = RunStore.open(folder, pool, StoreLimits.DEFAULT, random::nextLong)) {
      first.write(IntStream.range(0, KEYS).mapToObj(i -> change(i, record())).toList());
    }
    store = RunStore.open(folder, pool, StoreLimits.DEFAULT.dividedBy(64), random::nextLong);
    while (store.preload()) {}
  }

  private static String name(int number) {
    return "%04d/%06d".formatted(number / FOLDER, number);
  }

  private static byte[] key(int number) {
    return ("ob\0" + name(number)).getBytes(UTF_8);
  }

  private byte[] record() {
    byte[] etag = new byte[32];
    random.nextBytes(etag);
    return Records.encode(
        ObjectRecord.newBuilder().setEtag(Base64.getEncoder().encodeToString(etag)).build(), 1, 1);
  }

  private Row change(int number, byte @Nullable [] value) {
    Prior prior = values[number] == null ? Prior.ABSENT : Prior.PRESENT;
    values[number] = value;
    return new Row(key(number), value, prior);
  }

  private long pagesToStat(IntStream numbers) {
    long before = pool.pagesFetched().sum();
    try (StoreView view = store.view()) {
      numbers.forEach(
          i -> assertThat(loop.getAll(view, new byte[][] {key(i)})[0]).isEqualTo(values[i]));
    }
    return pool.pagesFetched().sum() - before;
  }

  /** Each is in a page of its own, and the pool has room for a quarter of those pages. */
  private static IntStream hotKeys() {
    return IntStream.range(0, KEYS / FOLDER).map(folder -> folder * FOLDER);
  }

  @Test
  void aStatReadsOnePageAndHotRowsStayWithoutTheirPages() {
    assertThat(pagesToStat(random.ints(1000, 0, KEYS))).isBetween(800L, 1000L);
    IntStream.range(0, 5).forEach(_ -> pagesToStat(hotKeys()));

    assertThat(pagesToStat(hotKeys())).isLessThan(100);
  }

  @Test
  void statsOfNeighboursBringTheirPageIntoThePool() {
    pagesToStat(random.ints(1000, 0, KEYS));

    assertThat(pagesToStat(IntStream.range(50_000, 51_000))).isLessThan(40);
  }

  @Test
  void filtersAndIndexesStayThoughOnlyOtherPagesAreUsed() {
    store.write(
        random.ints(12_000, 0, KEYS).distinct().mapToObj(i -> change(i, record())).toList());
    store.flush();
    while (store.maintain() || store.preload()) {}
    for (int turn = 0; turn < 3000; turn++) {
      list(name(turn / 3 % 50 * FOLDER + (turn % 3) * 100).substring(0, 9), 20);
    }

    try (StoreView view = store.view()) {
      assertThat(((LayerView) view).runs().runs())
          .allMatch(
              run ->
                  IntStream.range(run.summary().indexAt(), run.summary().hashAt())
                      .allMatch(page -> pool.holds(run.table(), page)));
    }
  }

  @Test
  void aListWaitsOnceAndReadsLittleMoreThanItsRows() {
    pagesToStat(random.ints(1000, 0, KEYS));
    long rowsPerPage = KEYS / (store.usage().liveBytes() >> 12);
    for (int folder = 100; folder < 400; folder += 10) {
      String prefix = "%04d/".formatted(folder);
      assertThat(list(prefix, 1000)).isLessThanOrEqualTo(FOLDER / rowsPerPage + 2);
      assertThat(list(prefix.substring(0, 3), 1000)).isLessThanOrEqualTo(1000 / rowsPerPage + 3);
    }
    assertThat(loop.mostRounds).isOne();
  }

  @Test
  void aSearchLeavesAHintAndAnotherRowsHintChangesNoAnswer() {
    PlaceHints hints = pool.hints();
    try (StoreView view = store.view()) {
      PagePool.Table run = ((LayerView) view).runs().runs().findFirst().orElseThrow().table();
      byte[] folder = ("ob\0" + "0001/").getBytes(UTF_8);
      long ofFolder = KeyHash.ofFolder(folder, 0, folder.length);
      long ofKey = KeyHash.ofKey(key(FOLDER + 5), 0, key(0).length);
      list("000", 1000);
      list("0001/", 3);
      pagesToStat(IntStream.of(FOLDER + 5));
      assertThat(LongStream.of(ofFolder, ofKey))
          .allMatch(hash -> PlaceHints.find(hints.load(hash), run, hash) != PlaceHints.NONE);

      // A place is a page's number above eight bits for the row.
      for (int place : IntStream.range(0, 500).map(i -> i / 50 * 256 + i % 50).toArray()) {
        hints.note(run, ofFolder, place);
        hints.note(run, ofKey, place);
        list("0001/", 3 + place);
        pagesToStat(IntStream.of(FOLDER + 5));
      }
    }
  }

  /** Returns how many pages that took. */
  private long list(String prefix, int most) {
    long before = pool.pagesFetched().sum();
    byte[] terms = ("b" + prefix).getBytes(UTF_8);
    ReadBatch batch = new ReadBatch(1);
    batch.addList(terms, 0, 1, 1, prefix.length(), most);
    try (StoreView view = store.view()) {
      assertThat(Batches.answer(loop.waiting(), view, batch))
          .isEqualTo(Batches.answer(new PlainBatchReader(), view, batch));
    }
    return pool.pagesFetched().sum() - before;
  }

  @Test
  void aCachedRowIsNeverServedToAViewThatHasAnother() {
    List<CompletableFuture<?>> checks = new ArrayList<>();
    int[] hot = hotKeys().toArray();
    byte[][] keys = IntStream.of(hot).limit(200).mapToObj(i -> key(i)).toArray(byte[][]::new);
    long written = store.usage().writtenBytes();
    try (ExecutorService readers = Executors.newFixedThreadPool(3)) {
      for (int step = 0; step < 150; step++) {
        IntStream changed =
            IntStream.concat(
                random.ints(5, 0, keys.length).map(i -> hot[i]), random.ints(500, 0, KEYS));
        store.write(
            changed
                .distinct()
                .mapToObj(i -> change(i, values[i] != null && i % 3 == 0 ? null : record()))
                .toList());
        StoreView view = store.view();
        Object[] right = IntStream.of(hot).limit(keys.length).mapToObj(i -> values[i]).toArray();
        checks.add(CompletableFuture.runAsync(() -> check(view, keys, right), readers));
        while (store.maintain() || store.preload()) {}
        var _ = checks.get(Math.max(0, step - 5)).join();
      }
      checks.forEach(CompletableFuture::join);
    }
    assertThat(store.usage().writtenBytes() - written).isGreaterThan(store.usage().liveBytes());
  }

  private void check(StoreView view, byte[][] keys, Object[] right) {
    TestLoop own = new TestLoop(pool, new SplittableRandom(0));
    try (view) {
      for (int turn = 0; turn < 3; turn++) {
        assertThat(own.getAll(view, keys)).isEqualTo(right);
      }
    }
  }
}
