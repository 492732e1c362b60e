package quarry.meta.listenerstore.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
