package quarry.meta.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BulkPaceTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int KEYS = 1000;

  private final BulkPace pace = new BulkPace(0);
  private long nowNanos;

  @Test
  void batchesSlowDownWhileJobsWriteAndOnlyThen() {
    assertThat(keysInASecond(0)).isCloseTo(250_000, withinPercentage(2));
    assertThat(keysInASecond(BulkPace.BUSY_WRITES / 2)).isCloseTo(250_000, withinPercentage(2));
    keysInASecond(1000);
    assertThat(keysInASecond(1000)).isCloseTo(100_000, withinPercentage(2));
    keysInASecond(0);
    keysInASecond(0);
    assertThat(keysInASecond(0)).isCloseTo(250_000, withinPercentage(2));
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

  /** The listener's report is made every 250 ms, and is as old again when it arrives. */
  @ParameterizedTest
  @ValueSource(ints = {20, 50, 120})
  void aJobSettlesNearWhatTheListenersCanApply(int keysPerMs) {
    long unapplied = 0;
    long underWay = 0;
    long reported = 0;
    long keys = 0;
    long worstLagMs = 0;
    for (int ms = 0; ms < 90_000; ms++) {
      long taken = keysInAMillisecond();
      unapplied = Math.max(0, unapplied + taken - keysPerMs);
      if (ms % 250 == 0) {
        reported = underWay;
        underWay = unapplied / keysPerMs;
      }
      if (ms % 100 == 0) {
        pace.onFleetLag(OptionalLong.of(reported * MILLISECOND), nowNanos);
      }
      if (ms >= 30_000) {
        keys += taken;
        worstLagMs = Math.max(worstLagMs, unapplied / keysPerMs);
      }
    }

    assertThat(worstLagMs).isLessThan(400);
    assertThat(keys).isGreaterThan(60_000L * keysPerMs * 3 / 4);
  }

  @Test
  void listenersNeverStopAJobAndDoNotSlowItOnceTheyAreGone() {
    for (int second = 1; second < 10; second++) {
      pace.onFleetLag(OptionalLong.of(second * 1000L * MILLISECOND), nowNanos);
      assertThat(keysInASecond(0)).isCloseTo(10_000, withinPercentage(10));
    }
    pace.onFleetLag(OptionalLong.empty(), nowNanos);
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
      if (ms < singleWrites) {
        pace.onSingleWrite(nowNanos);
      }
      keys += keysInAMillisecond();
    }
    return keys;
  }

  private long keysInAMillisecond() {
    nowNanos += MILLISECOND;
    long keys = 0;
    while (pace.isDue(nowNanos)) {
      pace.onTaken(KEYS, nowNanos);
      pace.onAnswered(KEYS);
      keys += KEYS;
    }
    return keys;
  }
}
