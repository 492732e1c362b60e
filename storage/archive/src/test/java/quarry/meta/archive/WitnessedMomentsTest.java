package quarry.meta.archive;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.follow.OutsideClock;
import quarry.meta.follow.WallClock;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.ClockHistory;

/** Errors that the voters cannot see, beside an archiver whose clock shows true time. */
class WitnessedMomentsTest extends ArchiveFixture {
  private long trueMs = cluster.logTimeMs;
  private long errorMs;

  /** That of the newest archiver. */
  private WallClock clock = new WallClock(InstantSource.system());

  @Override
  OutsideClock outsideClock() {
    clock = new WallClock(() -> Instant.ofEpochMilli(trueMs));
    return clock;
  }

  static LongStream seeds() {
    return LongStream.range(0, 8);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aDriftIsRefusedAndTheMomentsAroundItAreGiven(long seed) throws IOException {
    Random random = new Random(new Random(seed).nextLong());
    long sign = seed % 2 == 0 ? 1 : -1;
    int seconds = 30 + random.nextInt(20);
    long beforeMs;
    long beforeIndex;
    long wrongMs;
    try (Archiver archiver = archiver()) {
      run(archiver, 3, 0);
      beforeMs = trueMs;
      beforeIndex = cluster.index();
      run(archiver, 3, 0);
      run(archiver, seconds, 500 * sign);
      wrongMs = trueMs;
      run(archiver, random.nextInt(20), 0);
    }
    try (Archiver archiver = archiver()) {
      run(archiver, seconds, -500 * sign);
      long afterMs = trueMs;
      long afterIndex = cluster.index();
      Archive archive = run(archiver, 3, 0);

      assertThatThrownBy(() -> archive.indexAtMoment(wrongMs))
          .hasMessageContainingAll("the archiver's clock", "--index");
      assertThat(archive.indexAtMoment(beforeMs)).isEqualTo(beforeIndex);
      assertThat(archive.indexAtMoment(afterMs)).isEqualTo(afterIndex);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {500, -500})
  void soIsOneThatComesAndGoesWhileTheArchiverWaitsForItsDisk(long driftMs) throws IOException {
    try (Archiver archiver = archiver()) {
      run(archiver, 3, 0);
      long beforeMs = trueMs;
      long beforeIndex = cluster.index();
      for (int second = 0; second < 100; second++) {
        errorMs += second < 10 || second >= 90 ? 0 : second < 50 ? driftMs : -driftMs;
        log();
        clock.read(cluster.index(), cluster.logTimeMs);
      }
      Archive archive = run(archiver, 3, 0);

      assertThatThrownBy(() -> archive.indexAtMoment(beforeMs + 50_000))
          .hasMessageContaining("the archiver's clock");
      assertThat(archive.indexAtMoment(beforeMs + 5000)).isEqualTo(beforeIndex + 5);
      assertThat(archive.indexAtMoment(beforeMs + 95_000)).isEqualTo(beforeIndex + 95);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 60_000, -20_000})
  void momentsThatTheArchiverMissedAreGivenOnlyIfItThenAgrees(long cameUpAheadMs)
      throws IOException {
    try (Archiver archiver = archiver()) {
      run(archiver, 3, 0);
    }
    trueMs += 30_000;
    errorMs = cameUpAheadMs;
    log();
    long missedMs = trueMs;
    long missedIndex = cluster.index();
    for (int second = 0; second < 30; second++) {
      log();
    }
    try (Archiver archiver = archiver()) {
      Archive archive = run(archiver, 8, 0);

      if (cameUpAheadMs == 0) {
        assertThat(archive.indexAtMoment(missedMs)).isEqualTo(missedIndex);
      } else {
        assertThatThrownBy(() -> archive.indexAtMoment(missedMs)).hasMessageContaining("--index");
      }
    }
  }

  @Test
  void aConfirmedStepThatTheArchiverMissedMayHaveEndedADrift() throws IOException {
    try (Archiver archiver = archiver()) {
      run(archiver, 3, 0);
    }
    for (int second = 0; second < 60; second++) {
      errorMs -= 500;
      log();
    }
    long wrongMs = trueMs - 40_000;
    ClockHistory stepped = ClockHistory.in(_ -> null).stepped(cluster.logTimeMs, trueMs, -errorMs);
    errorMs = 0;
    for (ClockHistory clocks : new ClockHistory[] {stepped, stepped.confirmed(trueMs)}) {
      cluster.set(ClockDoubt.SETTING, requireNonNull(clocks.settings().get(ClockDoubt.SETTING)));
      log();
    }
    try (Archiver archiver = archiver()) {
      Archive archive = run(archiver, 3, 0);

      assertThatThrownBy(() -> archive.indexAtMoment(wrongMs))
          .hasMessageContaining("the archiver's clock");
    }
  }

  private Archive run(Archiver archiver, int seconds, long driftMs) throws IOException {
    for (int second = 0; second < seconds; second++) {
      errorMs += driftMs;
      log();
      catchUp(archiver);
    }
    return catchUp(archiver);
  }

  private void log() {
    trueMs += 1000;
    cluster.logTimeMs = trueMs + errorMs - 100;
    cluster.commit();
  }
}
