package quarry.meta.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.client.ListPage;

class ViewTest {
  @ParameterizedTest
  @CsvSource({"4, false", "5, true", "6, false"})
  void anEmptyDirectoryCountsOnlyAtTheIndexAtWhichTheFileWasAbsent(long listed, boolean settles) {
    assertThat(View.settlesPath(new ListPage(listed, List.of(), List.of(), ""), 5))
        .isEqualTo(settles);
  }

  @ParameterizedTest
  @CsvSource({
    "a-1/, more, false",
    "a.1/, more, false",
    "a0/, more, true",
    "aé/, more, true",
    "a-1/, '', true"
  })
  void aPageRulesOutADirectoryOnlyIfItEndsAfterIt(String last, String token, boolean passes) {
    assertThat(View.passesDirectory("a", new ListPage(1, List.of(), List.of(last), token)))
        .isEqualTo(passes);
  }
}
