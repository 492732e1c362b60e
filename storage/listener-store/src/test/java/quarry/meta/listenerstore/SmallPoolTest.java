package quarry.meta.listenerstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quarry.meta.listenerstore.io.MemoryFolder;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.Row.Prior;
import quarry.meta.namespace.store.StoreView;

/** Counts the pages that stats read, where the pool holds a twentieth of the store. */
class SmallPoolTest {
  private static final int KEYS = 50_000;
  private static final int STATS = 2_000;

  private final RandomGenerator random = new SplittableRandom(3);
  private final PagePool pool = new PagePool(300 << 10);
  private final TestLoop loop = new TestLoop(pool, random);

  /** Even numbers are present, and odd ones absent. */
  private static byte[] key(int number) {
    return ("key-" + (10_000_000 + number)).getBytes(UTF_8);
  }

  private StoreView load() {
    MemoryFolder folder = new MemoryFolder();
    RunStore.create(folder);
    try (RunStore store = RunStore.open(folder, pool, StoreLimits.DEFAULT, random::nextLong)) {
      store.write(
          IntStream.range(0, KEYS)
              .mapToObj(i -> new Row(key(2 * i), new byte[150], Prior.ABSENT))
              .toList());
    }
    return RunStore.open(folder, pool, StoreLimits.DEFAULT, random::nextLong).view();
  }

  @Test
  void absentKeysSeldomReadTheDiskAndPresentOnesAreAllFound() {
    StoreView view = load();

    check(key -> loop.getAll(view, new byte[][] {key})[0]);
    check(key -> loop.<byte @Nullable []>read(view, rows -> rows.get(key)));
  }

  private void check(Function<byte[], byte @Nullable []> stat) {
    long before = pool.pagesRead().sum();
    assertThat(keys(1)).allMatch(key -> stat.apply(key) == null);
    assertThat(pool.pagesRead().sum() - before).isLessThan(STATS / 8);
    assertThat(keys(0)).allMatch(key -> Arrays.equals(stat.apply(key), new byte[150]));
  }

  private Iterable<byte[]> keys(int odd) {
    return random.ints(STATS, 0, KEYS).mapToObj(i -> key(2 * i + odd)).toList();
  }
}
