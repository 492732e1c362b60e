package quarry.meta.follow;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.protocol.ClockHistory;

class WallClockTest {
  private static final long START_MS = 1_800_000_000_000L;
  private static final long MINUTE_MS = 60_000;
  private static final ClockHistory NO_STEPS = new ClockHistory(List.of(), List.of());

  private long wallMs = START_MS;
  private long index;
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
  void aDisputeThatTheReaderHasNotReachedLastsUntilTheNextReaderAgrees() {
    read(0, START_MS);
    read(1000, START_MS + 1000);
    wallMs += 1000;
    clock.read(index + 1, wallMs + 6000);

    WitnessedTime afterCrash = clock.withLaterDisputes(known).agreedAt(START_MS + MINUTE_MS);

    assertThat(afterCrash.confirms(START_MS + 30_000, START_MS + 35_000)).isFalse();
    assertThat(afterCrash.isDisputed()).isFalse();
  }

  /** A watch compares each second. The reader takes that up at random, and often starts again. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void aSlowReaderEndsWithWhatAQuickOneFinds(long seed) {
    Random random = new Random(seed);
    WallClock watched = new WallClock(() -> Instant.ofEpochMilli(wallMs));
    WitnessedTime stored = known;
    WitnessedTime slow = known;
    long storedIndex = 0;
    long slowIndex = 0;
    long errorMs = 0;
    long driftMs = 0;
    for (int second = 0; second < 2000; second++) {
      driftMs = second % 40 == 0 ? 500L * (random.nextInt(3) - 1) : driftMs;
      errorMs = Math.clamp(errorMs + driftMs, -15_000, 15_000);
      read(1000, wallMs + 1000 + errorMs);
      watched.read(index, wallMs + errorMs);
      switch (random.nextInt(60)) {
        case 0, 1 -> {
          slowIndex = random.nextLong(slowIndex, index + 1);
          slow = watched.reached(slow, slowIndex);
        }
        case 2 -> {
          stored = slow;
          storedIndex = slowIndex;
          watched.stored();
        }
        case 3 -> {
          slow = stored;
          slowIndex = storedIndex;
          watched.goOnFrom(storedIndex);
        }
        default -> {}
      }
      WitnessedTime afterCrash = watched.withLaterDisputes(slow);
      assertThat(afterCrash.isDisputed() || !known.isDisputed()).isTrue();
      for (WitnessedTime.Dispute dispute : known.disputes()) {
        assertThat(afterCrash.disputes(dispute.fromMs(), dispute.fromMs() + 1)).isTrue();
      }
    }

    assertThat(known.disputes()).hasSizeGreaterThan(1);
    assertThat(watched.reached(slow, index)).isEqualTo(known);
  }

  private void read(long afterMs, long entryMs) {
    wallMs += afterMs;
    known = clock.compare(known, ++index, entryMs);
  }
}
