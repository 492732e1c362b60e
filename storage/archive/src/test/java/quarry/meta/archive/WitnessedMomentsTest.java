package quarry.meta.archive;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.follow.OutsideClock;
import quarry.meta.follow.WallClock;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.ClockHistory;
import quarry.meta.remote.Location.Remote;

/** Errors that the voters cannot see, beside an archiver whose clock shows true time. */
class WitnessedMomentsTest extends ArchiveFixture {
  private long trueMs = cluster.logTimeMs;
  private long errorMs;
  private final ModelBucket bucket = new ModelBucket();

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
      watch(10, 0);
      watch(40, driftMs);
      watch(40, -driftMs);
      watch(10, 0);
      Archive archive = run(archiver, 3, 0);

      assertThatThrownBy(() -> archive.indexAtMoment(beforeMs + 50_000))
          .hasMessageContaining("the archiver's clock");
      assertThat(archive.indexAtMoment(beforeMs + 5000)).isEqualTo(beforeIndex + 5);
      assertThat(archive.indexAtMoment(beforeMs + 95_000)).isEqualTo(beforeIndex + 95);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {500, -500})
  void aDriftThatBeginsDuringABlockIsInItsManifest(long driftMs) throws IOException {
    try (Archiver archiver = inBucket("first")) {
      run(archiver, 3, 0);
      log();
      bucket.aroundWrite =
          () -> {
            bucket.aroundWrite = () -> {};
            watch(30, driftMs);
          };
      archiver.step();
    }

    assertRestOfDriftIsRefused("second", driftMs);
  }

  @ParameterizedTest
  @ValueSource(longs = {500, -500})
  void aDriftOutlivesAnArchiverThatDiesWhileItsBucketIsDown(long driftMs) throws IOException {
    try (Archiver archiver = inBucket("first")) {
      run(archiver, 3, 0);
      watch(30, driftMs);
      archiver.witness.note();
    }

    assertRestOfDriftIsRefused("first", driftMs);

    // The note is still there, and must not open its dispute again.
    long rightMs = trueMs;
    long rightIndex = cluster.index();
    try (Archiver archiver = inBucket("first")) {
      assertThat(run(archiver, 3, 0).indexAtMoment(rightMs)).isEqualTo(rightIndex);
    }
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/killed-archiver-forgets-a-drift.md",
      withExceptions = AssertionError.class)
  void aDriftOutlivesTheLossOfTheMachineWhileItsBucketIsDown() throws IOException {
    try (Archiver archiver = inBucket("first")) {
      run(archiver, 3, 0);
      watch(30, 500);
      archiver.witness.note();
    }

    assertRestOfDriftIsRefused("second", 500);
  }

  @Test
  void aDisputeThatWasStoredAheadOfTheArchiverCoversNoTimeAfterAStepBack() throws IOException {
    try (Archiver archiver = inBucket("first")) {
      run(archiver, 3, 0);
      errorMs = 3_600_000;
      watch(3, 0);
      archiver.witness.note();
    }
    errorMs = 0;
    log();
    try (Archiver archiver = inBucket("first")) {
      Archive archive = run(archiver, 10, 0);

      assertThat(archive.witnessed().confirms(trueMs - 3000, trueMs - 1000)).isTrue();
    }
  }

  /** The clocks come right before the next archiver starts. */
  private void assertRestOfDriftIsRefused(String machine, long driftMs) throws IOException {
    watch(5, 0);
    long wrongMs = trueMs;
    watch(30, -driftMs);
    try (Archiver archiver = inBucket(machine)) {
      Archive archive = run(archiver, 8, 0);

      assertThatThrownBy(() -> archive.indexAtMoment(wrongMs))
          .hasMessageContaining("the archiver's clock");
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

  private Archiver inBucket(String machine) throws IOException {
    Path scratch = Files.createDirectories(temp.resolve(machine));
    BucketSink sink =
        new BucketSink(new Remote(bucket, "meta"), scratch, NO_SYNCS, () -> {}, Runnable::run);
    return archiver(sink, ArchiveOptions.UNCHANGED, Runnable::run);
  }

  /** Only the clock's own thread runs. */
  private void watch(int seconds, long driftMs) {
    for (int second = 0; second < seconds; second++) {
      errorMs += driftMs;
      log();
      clock.read(cluster.index(), cluster.logTimeMs);
    }
  }

  private void log() {
    trueMs += 1000;
    cluster.logTimeMs = trueMs + errorMs - 100;
    cluster.commit();
  }
}
