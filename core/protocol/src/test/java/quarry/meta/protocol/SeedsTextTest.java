package quarry.meta.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeedsTextTest {
  @Test
  void theHistoryMayStandAnywhereAndIsPrintedFirst() {
    Seeds seeds = Seeds.parse(List.of("a:1", "history=F0000000000000a1", "b:2", "a:1"));

    assertThat(seeds).hasToString("history=f0000000000000a1,a:1,b:2");
    assertThat(Seeds.parse(seeds.words())).isEqualTo(seeds);
    assertThat(seeds.withHistory(0)).hasToString("a:1,b:2");
  }

  /** An unset variable or a cut id must not pass for bare seeds. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "history=,a:1",
        "history=abc,a:1",
        "history=0000000000000000,a:1",
        "history=0000000000000001",
        "history=0000000000000001,history=0000000000000002,a:1",
        "History=0000000000000001,a:1"
      })
  void anythingElseIsRefused(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Seeds.parse(List.of(text.split(","))));
  }
}
