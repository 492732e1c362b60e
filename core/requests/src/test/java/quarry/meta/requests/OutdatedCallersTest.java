package quarry.meta.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.wire.OutdatedCaller;

class OutdatedCallersTest {
  private long seconds;
  private final OutdatedCallers callers =
      new OutdatedCallers(() -> TimeUnit.SECONDS.toNanos(seconds));

  @Test
  void eachCallerAndReasonIsListedOnceWithItsLastTime() {
    callers.note("job", "is old");
    callers.note("job", "sends no token");
    seconds = 5;
    callers.note("job", "is old");
    seconds = 7;
    assertThat(callers.list())
        .extracting(OutdatedCaller::getReason, OutdatedCaller::getSecondsAgo)
        .containsExactly(tuple("sends no token", 7L), tuple("is old", 2L));
  }

  @Test
  void theCallerThatWasSeenLongestAgoIsForgottenFirst() {
    for (int i = 0; i < 2 * OutdatedCallers.MAX_CALLERS; i++) {
      callers.note("busy", "is old");
      callers.note("once-" + i, "is old");
    }
    assertThat(callers.list())
        .hasSize(OutdatedCallers.MAX_CALLERS)
        .extracting(OutdatedCaller::getCaller)
        .contains("busy")
        .doesNotContain("once-0");
  }
}
