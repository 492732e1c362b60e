package quarry.meta.listenerstore.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PagePoolTest {
  @Test
  void pagesThatAreReadOnceDoNotPushOutThoseThatCameBack() {
    try (PagePool pool = new PagePool(1 << 20)) {
      PagePool.Table table = new PagePool.Table(2000);
      IntConsumer read =
          number -> {
            if (!pool.open(table, number, new Page())) {
              pool.put(table, number, new byte[PageFormat.SIZE], 0, PagePool.Rank.FETCHED);
            }
          };
      IntStream.range(1500, 2000).forEach(read);
      IntStream.range(0, 3 * 50).map(turn -> turn % 50).forEach(read);

      IntStream.range(50, 1500).forEach(read);

      assertThat(IntStream.range(0, 50)).allMatch(number -> pool.holds(table, number));
    }
  }

  /** Every byte of a page says which page it is, so a copy that spans two fillings shows. */
  @Test
  void racingReadersNeverGetAnotherPagesBytes() throws Exception {
    AtomicReferenceArray<PagePool.Table> tables = new AtomicReferenceArray<>(2);
    IntStream.range(0, 2).forEach(i -> tables.set(i, new PagePool.Table(4)));
    try (PagePool pool = new PagePool(4 * PageFormat.SIZE);
        ExecutorService threads = Executors.newFixedThreadPool(6)) {
      List<Callable<Integer>> racers =
          IntStream.range(0, 6)
              .<Callable<Integer>>mapToObj(seed -> () -> race(pool, tables, new Random(seed)))
              .toList();
      for (Future<Integer> copies : threads.invokeAll(racers)) {
        assertThat(copies.get()).isPositive();
      }
      assertThat(pool.usedBytes()).isBetween(0L, pool.capacityBytes());
    }
  }

  /** Returns how many copies the pool called good. */
  private static int race(
      PagePool pool, AtomicReferenceArray<PagePool.Table> tables, Random random) {
    byte[] expected = new byte[PageFormat.SIZE];
    Page page = new Page();
    int copies = 0;
    for (int turn = 0; turn < 200_000; turn++) {
      int slot = random.nextInt(tables.length());
      PagePool.Table table = tables.get(slot);
      int number = random.nextInt(table.size());
      Arrays.fill(expected, (byte) Long.hashCode(table.tag(number) * 0x9E3779B97F4A7C15L));
      if (random.nextInt(500) == 0) {
        pool.drop(tables.getAndSet(slot, new PagePool.Table(table.size())));
      } else if (turn % 2 == 0
          ? pool.read(table, number, page, true)
          : readInHalves(pool, table, number, page)) {
        assertThat(Arrays.mismatch(page.bytes, 0, PageFormat.SIZE, expected, 0, PageFormat.SIZE))
            .isEqualTo(-1);
        copies++;
      } else {
        pool.put(table, number, expected, 0, PagePool.Rank.HOT);
      }
    }
    return copies;
  }

  private static boolean readInHalves(PagePool pool, PagePool.Table table, int number, Page page) {
    if (!pool.open(table, number, page)) {
      return false;
    }
    try {
      page.need(0, PageFormat.SIZE / 2);
      page.need(PageFormat.SIZE / 2, PageFormat.SIZE);
      return true;
    } catch (Page.EvictedException e) {
      return false;
    }
  }

  @Test
  void aReaderNoticesThatItsFrameWasGivenToAnotherPage() {
    try (PagePool oneFrame = new PagePool(0)) {
      PagePool.Table table = new PagePool.Table(2);
      Page page = new Page();
      oneFrame.put(table, 0, new byte[PageFormat.SIZE], 0, PagePool.Rank.FETCHED);
      assertThat(oneFrame.open(table, 0, page)).isTrue();
      page.need(0, Long.BYTES);

      oneFrame.put(table, 1, new byte[PageFormat.SIZE], 0, PagePool.Rank.FETCHED);

      assertThatThrownBy(() -> page.need(Long.BYTES, PageFormat.SIZE))
          .isInstanceOf(Page.EvictedException.class);
    }
  }
}
