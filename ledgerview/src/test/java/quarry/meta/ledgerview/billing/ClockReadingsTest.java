package quarry.meta.ledgerview.billing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.protocol.ClockDoubt;

/** A mirror vouches for the time up to the first that it saw to be ahead, and for no more. */
class ClockReadingsTest {
  private static final long AHEAD_MS = 8000;

  private final ClockReadings readings = new ClockReadings();
  private final List<ClockDoubt> doubts = new ArrayList<>();
  private long trueMs;

  static LongStream seeds() {
    return LongStream.range(0, 50);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void whateverTheClocksDidInEarlierReboots(long seed) {
    Random random = new Random(new Random(seed).nextLong());
    long rightMs = 0;
    boolean wasAhead = false;
    for (int boots = 1 + random.nextInt(5); boots > 0; boots--) {
      long errorMs = random.nextInt(3) == 0 ? AHEAD_MS : 0;
      bootAndRun(errorMs);
      wasAhead |= errorMs > 0;
      rightMs = wasAhead ? rightMs : trueMs;
    }
    bootAndRun(AHEAD_MS);

    assertThat(correct()).isEqualTo(rightMs);
  }

  @Test
  void pagesThatWaitedForAStalledMeterHideNoDrift() {
    bootAndRun(AHEAD_MS);
    long lastMs = trueMs + AHEAD_MS + 3000;
    readings.caughtUp(lastMs - 2000, lastMs);
    readings.caughtUp(lastMs, lastMs + 20);
    bootAndRun(AHEAD_MS);

    assertThat(correct()).isZero();
  }

  @Test
  void anErrorThatHasADoubtOfItsOwnVoidsNoLaterTime() {
    bootAndRun(AHEAD_MS);
    correct();
    bootAndRun(0);
    long rightMs = trueMs;
    bootAndRun(AHEAD_MS);

    assertThat(correct()).isEqualTo(rightMs);
  }

  private void bootAndRun(long errorMs) {
    trueMs += 60_000;
    for (int second = 0; second < 20; second++) {
      trueMs += 1000;
      readings.caughtUp(trueMs + errorMs, trueMs);
    }
  }

  /** Sets the clocks right and confirms them. Returns where the doubt begins. */
  private long correct() {
    long stepMs = trueMs;
    trueMs += 1000;
    doubts.add(new ClockDoubt(0, trueMs, false, stepMs + AHEAD_MS, -AHEAD_MS, stepMs));
    return readings.check(doubts, trueMs, trueMs).map(ClockCheck::rightMs).orElse(0L);
  }
}
