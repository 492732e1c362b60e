package quarry.meta.ledgerview.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageSpoolTest {
  private static final int CAPACITY = 10_000;
  private static final int LONGEST_PAGE = 1000;

  private final Random random = new Random(1);

  @Test
  void aFullSpoolHasItsNewestPagesAndNeverAWrongOne(@TempDir Path folder) {
    try (PageSpool spool = new PageSpool(folder, CAPACITY)) {
      List<KeptPage> added = new ArrayList<>();
      for (int i = 0; i < 200; i++) {
        added.add(page(10L * i, 10L * i + 10));
        spool.add(added.getLast());
        long newerBytes = 0;
        for (KeptPage page : added.reversed()) {
          newerBytes += page.body().size();
          KeptPage found = spool.after(page.span().afterIndex() + random.nextInt(10));
          if (newerBytes > CAPACITY) {
            assertThat(found).isNull();
          } else if (found != null || newerBytes <= CAPACITY - 2 * LONGEST_PAGE) {
            assertThat(found).isEqualTo(page);
          }
        }
      }
      assertThat(folder).isEmptyDirectory();
    }
  }

  @Test
  void aPageWithinAnotherHidesNothing(@TempDir Path folder) {
    try (PageSpool spool = new PageSpool(folder, CAPACITY)) {
      KeptPage whole = page(3, 20);
      List.of(page(5, 7), whole, page(8, 12)).forEach(spool::add);

      assertThat(spool.after(15)).isEqualTo(whole);
      assertThat(spool.after(7)).isEqualTo(whole);
      spool.dropThrough(19);
      assertThat(spool.after(19)).isEqualTo(whole);
      spool.dropThrough(20);
      assertThat(spool.after(19)).isNull();
    }
  }

  @Test
  void aFolderThatCannotBeWrittenCostsOnlyThePage(@TempDir Path folder) {
    try (PageSpool spool = new PageSpool(folder.resolve("missing"), CAPACITY)) {
      spool.add(page(0, 10));

      assertThat(spool.after(5)).isNull();
    }
  }

  private KeptPage page(long afterIndex, long lastIndex) {
    byte[] body = new byte[1 + random.nextInt(LONGEST_PAGE)];
    random.nextBytes(body);
    return new KeptPage(
        new KeptPage.Span(afterIndex, 0, lastIndex, 0, 0), ByteString.copyFrom(body));
  }
}
