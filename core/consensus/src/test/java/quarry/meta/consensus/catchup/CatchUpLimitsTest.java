package quarry.meta.consensus.catchup;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class CatchUpLimitsTest {
  @Test
  void aReplicaDoesNotStartWithChunksThatNoSourceWouldSend() {
    assertThatCode(() -> CatchUpLimits.check(1 << 20)).doesNotThrowAnyException();
    assertThatThrownBy(() -> CatchUpLimits.check((1 << 20) + 1))
        .hasMessage("limits disagree: a source must accept a receiver's chunks");
  }
}
