package quarry.meta.faults.workload;

import static org.assertj.core.api.Assertions.assertThat;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchiveCopiesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
                    | 0 | Whole.                                           | true
                    | 1 | Nothing is damaged, but it has a gap.            | true
                    | 1 | 7.changes is damaged                             | false
          7.changes | 1 | 7.changes is damaged                             | true
          7.changes | 0 | 7.changes is damaged                             | false
          7.changes | 1 | 8.changes is damaged                             | false
          7.changes | 1 | 7.changes. Nothing is damaged, but it has a gap. | false
          """)
  void verifyMustNameTheHarmedFileAndPassAWholeCopy(
      @Nullable String harmed, int code, String text, boolean isRight) {
    assertThat(ArchiveCopies.isRightVerdict(new Output(code, text), harmed)).isEqualTo(isRight);
  }
}
