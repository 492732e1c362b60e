package quarry.meta.listenerstore.page;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class PagePoolTest {
  @Test
  void aReaderNoticesThatItsFrameWasGivenToAnotherPage() {
    try (PagePool oneFrame = new PagePool(0)) {
      PagePool.Table table = new PagePool.Table(2);
      Page page = new Page();
      oneFrame.put(table, 0, new byte[PageFormat.SIZE], 0, true);
      assertThat(oneFrame.open(table, 0, page)).isTrue();
      page.need(0, Long.BYTES);

      oneFrame.put(table, 1, new byte[PageFormat.SIZE], 0, true);

      assertThatThrownBy(() -> page.need(Long.BYTES, PageFormat.SIZE))
          .isInstanceOf(Page.EvictedException.class);
    }
  }
}
