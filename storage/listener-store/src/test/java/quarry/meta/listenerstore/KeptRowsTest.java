package quarry.meta.listenerstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.namespace.store.StoreView;

/** A store that is asked to keep a twentieth of its rows, in a pool that holds a tenth. */
class KeptRowsTest {
  private static final int KEYS = 100_000;

  private final RandomGenerator random = new SplittableRandom(3);
  private final PagePool pool = new PagePool(1100 << 10);
  private final TestLoop loop = new TestLoop(pool, random);
  private final RunStore store;

  KeptRowsTest() {
    MemoryFolder folder = new MemoryFolder();
    RunStore.create(folder);
    store = RunStore.open(folder, pool, StoreLimits.DEFAULT.dividedBy(64), random::nextLong);
    rewrite();
  }

  private static byte[] key(int number) {
    return ("obucket\0key-" + (10_000_000 + number)).getBytes(UTF_8);
  }

  private void rewrite() {
    store.write(IntStream.range(0, KEYS).mapToObj(this::row).toList());
    store.flush();
    while (store.maintain()) {}
  }

  private Row row(int number) {
    byte[] value = new byte[100];
    random.nextBytes(value);
    return new Row(
        key(number), value, store.usage().liveBytes() == 0 ? Prior.ABSENT : Prior.PRESENT);
  }

  /** Returns how many pages that read. */
  private long keep(int... bounds) {
    long before = pool.pagesRead().sum();
    store.memory().keep(IntStream.of(bounds).mapToObj(KeptRowsTest::key).toList());
    assertThat(store.memory().isLoading()).isTrue();
    while (store.preload()) {}
    assertThat(store.memory().isLoading()).isFalse();
    return pool.pagesRead().sum() - before;
  }

  private long pagesToRead(int from, int to) {
    long before = pool.pagesRead().sum();
    try (StoreView view = store.view()) {
      assertThat(IntStream.range(from, to))
          .allMatch(i -> loop.getAll(view, new byte[][] {key(i)})[0] != null);
    }
    return pool.pagesRead().sum() - before;
  }

  @Test
  void keptRowsNeedNoDiskEvenAfterAllHaveBeenMerged() {
    assertThat(store.memory().capacity()).isBetween(0.08, 0.12);
    keep(50_000, 52_500, 97_500, KEYS);
    assertThat(pagesToRead(50_000, 52_500) + pagesToRead(97_500, KEYS)).isLessThan(5);

    rewrite();
    assertThat(pagesToRead(50_000, 52_500) + pagesToRead(97_500, KEYS)).isLessThan(5);
    assertThat(pagesToRead(20_000, 25_000)).isGreaterThan(120);
  }

  @Test
  void theIndexesAndFiltersOfOtherRowsMakeWayForKeptOnes() {
    while (store.preload()) {}

    keep(50_000, 58_000);

    assertThat(pagesToRead(50_000, 58_000)).isLessThan(5);
  }

  @Test
  void aFlushFindsASmallTopLevelInThePool() {
    keep(50_000, 54_000);
    long pages = 0;
    for (int flush = 0; flush < 4; flush++) {
      long before = pool.pagesRead().sum();
      int first = flush;
      store.write(IntStream.range(0, 200).mapToObj(i -> row(500 * i + first)).toList());
      store.flush();
      pages += pool.pagesRead().sum() - before;
    }
    assertThat(pages).isZero();
  }

  @Test
  void rowsThatItNoLongerKeepsMakeWayBeforeKeptOnes() {
    keep(50_000, 54_000);
    for (int other = 60_000; other < 90_000; other += 3000) {
      keep(50_000, 54_000, other, other + 3000);
    }
    assertThat(pagesToRead(50_000, 54_000)).isLessThan(5);
  }

  @Test
  void keptRowsThatWerePushedOutAreReadAgainOnceTheyFit() {
    keep(50_000, 54_000);
    keep(50_000, 70_000);
    keep(50_000, 54_000);
    assertThat(pagesToRead(50_000, 54_000)).isLessThan(5);
  }

  @Test
  void onlyTheRowsThatItGainsAreRead() {
    assertThat(keep(50_000, 54_000)).isGreaterThan(100);
    assertThat(keep(50_000, 54_000, 70_000, 70_500)).isBetween(12L, 20L);
  }
}
