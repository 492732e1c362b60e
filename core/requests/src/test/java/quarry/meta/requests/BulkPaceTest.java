package quarry.meta.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class BulkPaceTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int KEYS = 1000;

  private final BulkPace pace = new BulkPace(0);
  private long nowNanos;

  @Test
  void batchesSlowDownWhileJobsWriteAndOnlyThen() {
    assertThat(keysInASecond(0)).isCloseTo(BulkPace.ALONE.keysPerSecond(), withinPercentage(2));
    assertThat(keysInASecond(BulkPace.BUSY_WRITES / 2))
        .isCloseTo(BulkPace.ALONE.keysPerSecond(), withinPercentage(2));
    keysInASecond(1000);
    assertThat(keysInASecond(1000)).isCloseTo(BulkPace.SHARED.keysPerSecond(), withinPercentage(2));
    keysInASecond(0);
    keysInASecond(0);
    assertThat(keysInASecond(0)).isCloseTo(BulkPace.ALONE.keysPerSecond(), withinPercentage(2));
  }

  @Test
  void batchesSlowDownAsTheStoreFallsBehindButNeverStop() {
    pace.onBacklog(0.6);
    assertThat(keysInASecond(0)).isCloseTo(100_000, withinPercentage(2));
    pace.onBacklog(1);
    assertThat(keysInASecond(0)).isCloseTo(10_000, withinPercentage(10));
    pace.onBacklog(0);
    keysInASecond(0);
    assertThat(keysInASecond(0)).isCloseTo(250_000, withinPercentage(2));
  }

  @Test
  void aFullWindowWaitsForAnAnswerAndNotForATimer() {
    for (int keys = 0; keys < BulkPace.ALONE.keysInFlight(); keys += KEYS) {
      nowNanos = pace.deadlineOr(nowNanos, -1);
      assertThat(pace.isDue(nowNanos)).isTrue();
      pace.onTaken(KEYS, nowNanos);
    }
    nowNanos += 1000 * MILLISECOND;
    assertThat(pace.isDue(nowNanos)).isFalse();
    assertThat(pace.deadlineOr(nowNanos, -1)).isEqualTo(-1);

    pace.onAnswered(KEYS);

    assertThat(pace.isDue(nowNanos)).isTrue();
  }

  private long keysInASecond(int singleWrites) {
    long keys = 0;
    for (int ms = 0; ms < 1000; ms++) {
      nowNanos += MILLISECOND;
      if (ms < singleWrites) {
        pace.onSingleWrite(nowNanos);
      }
      while (pace.isDue(nowNanos)) {
        pace.onTaken(KEYS, nowNanos);
        pace.onAnswered(KEYS);
        keys += KEYS;
      }
    }
    return keys;
  }
}
