package quarry.meta.hadoop;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.client.ListPage;

class ViewTest {
  @ParameterizedTest
  @CsvSource({"4, 9", "5, 5", "6, 6"})
  void aDirectoryIsAbsentOnlyAtOrAfterTheIndexAtWhichTheFileWas(long listed, long believed) {
    var page =
        View.emptyOnlySince(5, completedFuture(empty(listed)), () -> completedFuture(empty(9)));

    assertThat(page.join().index()).isEqualTo(believed);
  }

  private static ListPage empty(long index) {
    return new ListPage(index, List.of(), List.of(), "");
  }
}
