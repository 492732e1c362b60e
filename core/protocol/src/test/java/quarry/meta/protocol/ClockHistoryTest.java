package quarry.meta.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A restart of 40 s, a later one of 130 s, and then a step back by 40 s. */
class ClockHistoryTest {
  private static final long NOW_MS = 1_800_000_000_000L;
  private static final long DAY_MS = 86_400_000;

  @Test
  void aRestartThatFitsAStepBackBeginsItsDoubt() {
    assertDoubtBegins(NOW_MS - 10 * DAY_MS, NOW_MS - 10 * DAY_MS);
  }

  @Test
  void oneThatIsTooOldToBeInDoubtHidesNoDrift() {
    assertDoubtBegins(NOW_MS - 100 * DAY_MS, NOW_MS - TimeStep.DOUBT_MS);
  }

  private static void assertDoubtBegins(long firstRestartMs, long expectedMs) {
    ClockHistory history =
        ClockHistory.in(name -> null)
            .unwatched(firstRestartMs, firstRestartMs + 40_000)
            .unwatched(NOW_MS - DAY_MS, NOW_MS - DAY_MS + 130_000)
            .stepped(NOW_MS + 40_000, NOW_MS, -40_000);

    assertThat(history.doubts()).extracting(ClockDoubt::fromMs).containsExactly(expectedMs);
  }
}
