package quarry.meta.listenerstore.page;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.namespace.codec.ByteWriter;

class RowCacheTest {
  private final ByteWriter out = new ByteWriter(0);

  /** The reference's vectors: the secret and the message are the bytes from zero up. */
  @ParameterizedTest
  @CsvSource({
    "8, 3b62a9ba6258f5610f83e264f31497b4",
    "15, 5493e99933b0a8117e08ec0f97cfc3d9",
    "16, 6ee2a4ca67b054bbfd3315bf85230577",
    "63, 5150d1772f50834a503e069a973fbd7c"
  })
  void rowsAreNamedBySipHash(int length, String expected) {
    byte[] message = new byte[length];
    IntStream.range(0, length).forEach(i -> message[i] = (byte) i);
    SipHash hash = new SipHash(0x0706050403020100L, 0x0f0e0d0c0b0a0908L);

    hash.hash(0x0706050403020100L, message, Long.BYTES, length - Long.BYTES);

    assertThat("%016x%016x".formatted(Long.reverseBytes(hash.low), Long.reverseBytes(hash.high)))
        .isEqualTo(expected);
  }

  @Test
  void aRowIsFoundOnlyUnderItsOwnKeyAndRunThoughTheirPlacesAreTheSame() {
    RowCache rows = new RowCache(new PagePool(1 << 20));
    PagePool.Table run = new PagePool.Table(1);
    rows.put(run, 7, key(1), new byte[] {42});

    assertThat(rows.get(new PagePool.Table(1), 7, key(1), 0, Integer.BYTES, out)).isFalse();
    assertThat(rows.get(run, 7, key(2), 0, Integer.BYTES, out)).isFalse();
    assertThat(rows.get(run, 7, key(1), 0, Integer.BYTES, out)).isTrue();
    assertThat(out.toArray()).containsExactly(42);
  }

  @Test
  void rowsThatAreReadOnceDoNotPushOutThoseThatCameBack() {
    RowCache rows = new RowCache(new PagePool(1 << 20));
    PagePool.Table run = new PagePool.Table(1);
    IntPredicate read =
        number -> {
          boolean isFound =
              rows.get(run, hashOf(number), key(number), 0, Integer.BYTES, out.clear());
          if (!isFound) {
            rows.put(run, hashOf(number), key(number), new byte[40]);
          }
          return isFound;
        };
    assertThat(IntStream.range(0, 500)).noneMatch(read::test);
    assertThat(IntStream.range(0, 500).filter(read).count()).isGreaterThan(490);

    assertThat(IntStream.range(1000, 50_000)).noneMatch(read::test);

    // A row also gives way to one with the same tag.
    assertThat(IntStream.range(0, 500).filter(read).count()).isGreaterThan(490);
  }

  /** The pool has eight frames, which pages and rows take from each other all the time. */
  @Test
  void racingThreadsNeverGetAnotherRowNorChangeAPage() throws Exception {
    PagePool pool = new PagePool(9 * PageFormat.SIZE);
    List<PagePool.Table> runs = List.of(new PagePool.Table(30), new PagePool.Table(30));
    try (ExecutorService threads = Executors.newFixedThreadPool(4)) {
      List<Callable<Integer>> racers =
          IntStream.range(0, 4)
              .<Callable<Integer>>mapToObj(seed -> () -> race(pool, runs, seed))
              .toList();
      for (Future<Integer> found : threads.invokeAll(racers)) {
        assertThat(found.get()).isPositive();
      }
    }
  }

  private static int race(PagePool pool, List<PagePool.Table> runs, int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    RowCache rows = new RowCache(pool);
    ByteWriter value = new ByteWriter(0);
    byte[] written = new byte[PageFormat.SIZE];
    Arrays.fill(written, (byte) -1);
    Page page = new Page();
    int found = 0;
    for (int turn = 0; turn < 300_000; turn++) {
      int run = random.nextInt(runs.size());
      int number = random.nextInt(1 << random.nextInt(9));
      byte[] right = new byte[(37 * number + run) % (RowCache.MAX_VALUE_BYTES + 1)];
      Arrays.fill(right, (byte) (2 * number + run));
      if (rows.get(runs.get(run), hashOf(number), key(number), 0, Integer.BYTES, value.clear())) {
        assertThat(Arrays.mismatch(value.toArray(), right)).isEqualTo(-1);
        found++;
      } else if (random.nextInt(4) > 0) {
        rows.put(runs.get(run), hashOf(number), key(number), right);
      } else if (pool.read(runs.get(run), number % 30, page, true)) {
        assertThat(Arrays.equals(page.bytes, 0, written.length, written, 0, written.length))
            .isTrue();
      } else {
        pool.put(runs.get(run), number % 30, written, 0, PagePool.Rank.HOT);
      }
    }
    return found;
  }

  private static byte[] key(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }

  private static long hashOf(int number) {
    return new SplittableRandom(number).nextLong();
  }
}
