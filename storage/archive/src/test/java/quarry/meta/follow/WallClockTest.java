package quarry.meta.follow;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.protocol.ClockHistory;

class WallClockTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final long MINUTE_MS = 60_000;
  private static final ClockHistory NO_STEPS = new ClockHistory(List.of(), List.of());

  private long wallMs = START_MS;
  private final WallClock clock = new WallClock(() -> Instant.ofEpochMilli(wallMs));
  private WitnessedTime known = WitnessedTime.NONE;

  @Test
  void aLogThatIsAheadDoesNotAgreeJustAfterAnOutageOfThatLength() {
    read(0, START_MS);
    read(100, START_MS);
    read(100, START_MS + MINUTE_MS);

    assertThat(known.agreedMs()).isZero();
    assertThat(known.isDisputed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStepIsDisputedOnlyIfNoReadingCameJustBeforeIt(boolean hasRead) {
    if (hasRead) {
      read(0, START_MS);
      // The reader's machine was suspended too, and wakes before the next entry.
      read(MINUTE_MS, START_MS);
    }
    ClockHistory stepped = NO_STEPS.stepped(START_MS, START_MS + MINUTE_MS, MINUTE_MS);

    assertThat(clock.afterSteps(known, stepped.doubts()).disputes()).hasSize(hasRead ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResetEndsADisputeUnlessTheClocksStillDiffer(boolean stillDiffer) {
    read(0, START_MS);
    read(1000, START_MS + 1000);
    long aheadMs = wallMs + MINUTE_MS;
    read(1000, aheadMs);
    ClockHistory undone =
        NO_STEPS
            .stepped(wallMs, aheadMs, MINUTE_MS)
            .stepped(aheadMs, wallMs, -MINUTE_MS)
            .confirmed(wallMs + 1000);
    known = clock.afterSteps(known, undone.doubts());
    if (stillDiffer) {
      read(1000, aheadMs);
    }
    read(60 * MINUTE_MS, wallMs + 60 * MINUTE_MS);
    read(1000, wallMs + 1000);

    assertThat(known.confirms(START_MS, START_MS + MINUTE_MS)).isFalse();
    assertThat(known.confirms(START_MS + MINUTE_MS, wallMs)).isEqualTo(!stillDiffer);
  }

  @Test
  void anUnwatchedStepBackDisputesOnlyTheTimeBeforeItHoweverOftenItIsHeard() {
    long aheadMs = START_MS + 1000 * MINUTE_MS;
    ClockHistory stepped = NO_STEPS.stepped(aheadMs, START_MS, START_MS - aheadMs);
    known = clock.afterSteps(known, stepped.doubts());
    read(MINUTE_MS, START_MS + MINUTE_MS);
    read(1000, wallMs + 1000);
    known = clock.afterSteps(known, stepped.confirmed(START_MS + 1000).doubts());

    assertThat(known.disputes()).containsExactly(new WitnessedTime.Dispute(0, START_MS));
  }

  @Test
  @ExpectedToFail(value = "journal/outside-clock.md", withExceptions = AssertionError.class)
  void rightClocksAgreeThoughTheReaderComparesThemOnlyEverySixSeconds() {
    for (int reading = 0; reading < 100; reading++) {
      read(6000, wallMs + 6000);
    }

    assertThat(known.agreedMs()).isPositive();
  }

  private void read(long afterMs, long entryMs) {
    wallMs += afterMs;
    known = clock.compare(known, entryMs);
  }
}
