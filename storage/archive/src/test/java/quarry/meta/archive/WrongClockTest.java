package quarry.meta.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.ClockHistory;
import quarry.meta.protocol.TimeReset;
import quarry.meta.protocol.UnwatchedTime;

/** Moments that are named by their time, where the clocks were an hour ahead for a while. */
class WrongClockTest extends ArchiveFixture {
  private static final long HOUR_MS = 3_600_000;

  private long rightIndex;
  private long rightMs;
  private ClockHistory clocks = ClockHistory.in(_ -> null);

  @ParameterizedTest
  @CsvSource({"0, true", "0, false", "2, true"})
  void aMomentInAGapThatHidesAResetIsRefused(int laterHours, boolean isRecorded)
      throws IOException {
    try (Archiver archiver = archiver()) {
      jumpAhead(archiver);
      cluster.resetTime(HOUR_MS, isRecorded);
      cluster.put("logs", "new").commit();
      long askedMs = cluster.logTimeMs;
      cluster.logTimeMs += laterHours * HOUR_MS;
      Archive archive = leaveGap(archiver);

      assertThatThrownBy(() -> archive.indexAt(askedMs))
          .hasMessageContaining("a gap from index 7")
          .hasMessageContaining("--index");
      assertThatThrownBy(() -> archive.indexAtMoment(askedMs)).hasMessageContaining("a gap");
      assertThat(archive.indexAtMoment(rightMs - 1)).isEqualTo(rightIndex - 1);
      assertThat(archive.indexAtMoment(cluster.logTimeMs - 1)).isEqualTo(cluster.index() - 1);
    }
  }

  @Test
  void aMomentBetweenAJumpAndItsResetIsRefusedButKeepsItsLogTime() throws IOException {
    try (Archiver archiver = archiver()) {
      jumpAhead(archiver);
      long reset = cluster.resetTime(HOUR_MS, true);
      long resetMs = cluster.logTimeMs;
      Archive archive = churn(archiver, 3);

      assertThatThrownBy(() -> archive.indexAtMoment(rightMs + 150))
          .hasMessageContaining("--index: it lies from 4 to 8");
      assertThat(archive.indexAt(rightMs + 150)).isEqualTo(rightIndex);
      assertThat(archive.indexAtMoment(rightMs - 1)).isEqualTo(rightIndex - 1);
      assertThat(archive.indexAtMoment(resetMs)).isEqualTo(reset);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void theRefusalsRangeEndsAtTheLastOfTwoResets(boolean hidesFirst, boolean hidesLast)
      throws IOException {
    try (Archiver archiver = archiver()) {
      jumpAhead(archiver);
      resetHalfway(archiver, hidesFirst);
      long last = resetHalfway(archiver, hidesLast);
      Archive archive = churn(archiver, 3);

      assertThatThrownBy(() -> archive.indexAtMoment(rightMs + 150))
          .hasMessageEndingWith("it lies from %d to %d", rightIndex, last);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResetBeforeAMomentDoesNotCountAgainstALaterGap(boolean isHidden) throws IOException {
    try (Archiver archiver = archiver()) {
      jumpAhead(archiver);
      cluster.resetTime(HOUR_MS, true);
      if (isHidden) {
        leaveGap(archiver);
      }
      Point asked = churn(archiver, 2).end();
      churn(archiver, 2);

      assertThat(leaveGap(archiver).indexAtMoment(asked.timeMs())).isEqualTo(asked.index());
    }
  }

  @Test
  void aMomentInAnOutageBeforeAGapIsGivenEvenIfTheLaterBaseIsDamaged() throws IOException {
    try (Archiver archiver = archiver()) {
      jumpAhead(archiver);
      Archive archive = leaveGap(archiver);
      assertThat(archive.indexAtMoment(rightMs + 150)).isEqualTo(rightIndex);

      Files.writeString(folderOf(archive).pathOf(archive.stored(archive.bases().getLast())), "bad");
      assertThat(archive.indexAtMoment(rightMs + 150)).isEqualTo(rightIndex);
    }
  }

  @Test
  void aMomentIsRefusedIfTheClocksStayedWrongForLongerThanTheyJumped() throws IOException {
    try (Archiver archiver = archiver()) {
      jumpAhead(archiver);
      cluster.logTimeMs += 2 * HOUR_MS;
      cluster.commit();
      cluster.resetTime(HOUR_MS, true);
      Archive archive = churn(archiver, 3);

      assertThatThrownBy(() -> archive.indexAtMoment(rightMs + 150));
    }
  }

  @Test
  void aMomentInALongGapThatHidesAnUnrecordedResetIsRefused() throws IOException {
    cluster.pinsOmitOldReset = true;
    try (Archiver archiver = archiver()) {
      jumpAhead(archiver);
      cluster.resetTime(HOUR_MS, false);
      cluster.put("logs", "new").commit();
      long askedMs = cluster.logTimeMs;
      cluster.logTimeMs += 2 * HOUR_MS;
      cluster.pinsOmitOldReset = false;
      Archive archive = leaveGap(archiver);

      assertThatThrownBy(() -> archive.indexAt(askedMs)).hasMessageContaining("--index");
      assertThat(archive.indexAtMoment(rightMs - 1)).isEqualTo(rightIndex - 1);
    }
  }

  /** The last reset is all that 0.2.0 kept, and an older node does not tell even that. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aMomentAfterAJumpIsRefusedIfAGapMayHideAnEarlierUnrecordedReset(boolean isTold)
      throws IOException {
    cluster.pinsOmitOldReset = true;
    try (Archiver archiver = archiver()) {
      jumpAhead(archiver);
      cluster.resetTime(HOUR_MS, false);
      long askedMs = cluster.logTimeMs;
      cluster.logTimeMs += 2 * HOUR_MS;
      Point afterGap = leaveGap(archiver).end();
      churn(archiver, 3);
      cluster.resetTime(150, false);
      churn(archiver, 3);
      cluster.pinsOmitOldReset = !isTold;
      Archive archive = isTold ? leaveGap(archiver) : churn(archiver, 3);

      assertThatThrownBy(() -> archive.indexAtMoment(askedMs))
          .hasMessageContainingAll("may hide a `reset-time` of release 0.2.0", "--index");
      assertThat(archive.indexAtMoment(rightMs - 1)).isEqualTo(rightIndex - 1);
      assertThat(archive.indexAtMoment(afterGap.timeMs() - 1)).isEqualTo(afterGap.index() - 1);
    }
  }

  @Test
  void anOutageBeforeAnOldGapIsDatedOnceANodeHasToldThatThereWasNoReset() throws IOException {
    cluster.pinsOmitOldReset = true;
    try (Archiver archiver = archiver()) {
      jumpAhead(archiver);
      Archive untold = leaveGap(archiver);
      assertThatThrownBy(() -> untold.indexAtMoment(rightMs + 150))
          .hasMessageContaining("at its next base");

      cluster.pinsOmitOldReset = false;
      assertThat(leaveGap(archiver).indexAtMoment(rightMs + 150)).isEqualTo(rightIndex);
    }
  }

  /**
   * The archive begins at index 4 and has a gap after index 6. If the reset came before it, its
   * entries are dated rightly. If the reset lies in the gap, they are all dated too late. What is
   * stored is the same, so only a refusal is right for both.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResetBeforeTheArchiveCannotBeToldFromOneInItsGap(boolean isInGap) throws IOException {
    Runnable jumpAndReset =
        () -> {
          cluster.logTimeMs = ModelCluster.START_MS + HOUR_MS - 100;
          cluster.commit();
          cluster.resetTime(HOUR_MS - 100, false);
        };
    Runnable twoEntries = () -> IntStream.range(0, 2).forEach(_ -> cluster.commit());
    (isInGap ? twoEntries : jumpAndReset).run();
    cluster.logTimeMs = ModelCluster.START_MS + 60_000;
    cluster.trimmedThrough = cluster.commit();
    cluster.pinsOmitOldReset = true;
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      twoEntries.run();
      catchUp(archiver);
      (isInGap ? jumpAndReset : twoEntries).run();
      cluster.logTimeMs = ModelCluster.START_MS + 120_000;
      cluster.pinsOmitOldReset = false;
      Archive archive = leaveGap(archiver);

      assertThat(archive.holes())
          .map(hole -> List.of(hole.from().index(), hole.to().index()))
          .containsExactly(List.of(6L, 11L));
      assertThat(TimeReset.ofOld(archive.manifest.getOldReset().getSetting()))
          .contains(new TimeReset(ModelCluster.START_MS + HOUR_MS, ModelCluster.START_MS + 200));
      assertThatThrownBy(() -> archive.indexAtMoment(ModelCluster.START_MS + 60_200))
          .hasMessageContainingAll("may have been reset", "--index");
    }
  }

  @Test
  void anUnrecordedResetBeforeTheArchiveDoesNotCountAgainstAGapAfterTheUpgrade()
      throws IOException {
    cluster.logTimeMs += HOUR_MS;
    cluster.commit();
    cluster.resetTime(HOUR_MS, false);
    cluster.churn(3);
    cluster.trimmedThrough = cluster.index();
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      Point asked = churn(archiver, 2).end();
      churn(archiver, 2);

      assertThat(leaveGap(archiver).indexAtMoment(asked.timeMs())).isEqualTo(asked.index());
    }
  }

  private void assertMomentBeforeAGapIsGivenThoughTheFirstBaseOmitsResets() throws IOException {
    cluster.churn(3);
    cluster.trimmedThrough = cluster.index();
    cluster.pinsOmitResets = true;
    try (Archiver archiver = archiver()) {
      catchUp(archiver);
      Point asked = churn(archiver, 2).end();
      churn(archiver, 2);
      cluster.pinsOmitResets = false;
      Archive archive = leaveGap(archiver);

      assertThatCode(() -> archive.indexAtMoment(asked.timeMs())).doesNotThrowAnyException();
    }
  }

  @Test
  void aResetThatTheEarlierBaseOmitsDoesNotCountAgainstAGapAfterItsWrongTime() throws IOException {
    cluster.logTimeMs += HOUR_MS;
    cluster.commit();
    cluster.resetTime(HOUR_MS, true);
    cluster.logTimeMs += 2 * HOUR_MS;
    assertMomentBeforeAGapIsGivenThoughTheFirstBaseOmitsResets();
  }

  @Test
  void aMomentAfterAStepIsRefusedUntilTheTimeIsConfirmed() throws IOException {
    try (Archiver archiver = archiver()) {
      stepAhead(archiver);
      Point asked = churn(archiver, 2).end();
      Archive stepped = churn(archiver, 2);

      assertThatThrownBy(() -> stepped.indexAtMoment(asked.timeMs()))
          .hasMessageContainingAll("stepped forward by 3,600 s", "reset-time", "--index");
      assertThatThrownBy(() -> stepped.indexAtMoment(rightMs + 150))
          .hasMessageContaining("stepped");
      assertThat(stepped.indexAtMoment(rightMs - 1)).isEqualTo(rightIndex - 1);

      log(clocks.confirmed(cluster.logTimeMs)).commit();
      assertThat(churn(archiver, 1).indexAtMoment(asked.timeMs())).isEqualTo(asked.index());
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStepThatWasUndoneCostsOnlyItsOwnMoments(boolean isResetHidden) throws IOException {
    try (Archiver archiver = archiver()) {
      jumpAhead(archiver); // An outage.
      stepAhead(archiver);
      cluster.logTimeMs += 2 * HOUR_MS;
      cluster.commit();
      long trueMs = cluster.logTimeMs - HOUR_MS + 100;
      log(clocks.stepped(cluster.logTimeMs, trueMs, -HOUR_MS).confirmed(trueMs))
          .resetTime(HOUR_MS, true);
      Archive archive = isResetHidden ? leaveGap(archiver) : churn(archiver, 3);

      assertThatThrownBy(() -> archive.indexAtMoment(rightMs + 150))
          .hasMessageContaining("may have been wrong from");
      assertThat(archive.indexAtMoment(rightMs - 1)).isEqualTo(rightIndex - 1);
      assertThat(archive.indexAtMoment(cluster.logTimeMs - 1)).isEqualTo(cluster.index() - 1);
    }
  }

  @Test
  void aStepThatAnOldNodeLeftOutIsKnownOnceTheArchiverIsUpgraded() throws IOException {
    cluster.pinsOmitOldReset = true;
    try (Archiver archiver = archiver()) {
      stepAheadUntold(archiver);
    }
    cluster.pinsOmitOldReset = false;
    try (Archiver archiver = archiver()) {
      Archive archive = churn(archiver, 1);

      assertThat(archive.bases()).hasSize(1);
      assertThatThrownBy(() -> archive.indexAtMoment(rightMs + 1_000))
          .hasMessageContaining("stepped forward by 3,600 s");
    }
  }

  @Test
  void aMomentIsRefusedThatTheClocksSkippedUnderALeaderOfTheOldRelease() throws IOException {
    try (Archiver archiver = archiver()) {
      jumpAhead(archiver);
    }
    cluster.unwatched = Optional.of(new UnwatchedTime(0, cluster.logTimeMs));
    try (Archiver archiver = archiver()) {
      Archive archive = churn(archiver, 1);

      assertThatThrownBy(() -> archive.indexAtMoment(rightMs + 150))
          .hasMessageContaining("reset-time");
      assertThat(archive.indexAtMoment(rightMs - 1)).isEqualTo(rightIndex - 1);

      cluster.unwatched = Optional.of(new UnwatchedTime(cluster.logTimeMs, cluster.logTimeMs));
      cluster.nowMs += 60_000;
      assertThat(churn(archiver, 1).indexAtMoment(rightMs + 150)).isEqualTo(rightIndex);
    }
  }

  /** Nothing then records until when release 0.3.0 led. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/archive-misdates-moments-of-wrong-clocks.md",
      withExceptions = AssertionError.class)
  void soIsOneInAClusterThatTheNextReleaseTookToLevelThree() throws IOException {
    try (Archiver archiver = archiver()) {
      jumpAhead(archiver);
      Archive archive = churn(archiver, 1);

      assertThatThrownBy(() -> archive.indexAtMoment(rightMs + 150));
    }
  }

  /** The leader logs a step, which the node that feeds the archiver leaves out. */
  private Archive stepAheadUntold(Archiver archiver) throws IOException {
    catchUp(archiver);
    rightMs = cluster.logTimeMs;
    cluster.logTimeMs += HOUR_MS;
    log(clocks.stepped(rightMs, cluster.logTimeMs, HOUR_MS)).omitSettingsFromEntry().commit();
    return churn(archiver, 2);
  }

  /** As {@link #jumpAhead}, under a leader that sees the step. */
  private void stepAhead(Archiver archiver) throws IOException {
    catchUp(archiver);
    rightIndex = churn(archiver, 3).end().index();
    rightMs = cluster.logTimeMs;
    cluster.logTimeMs += HOUR_MS;
    log(clocks.stepped(rightMs, cluster.logTimeMs, HOUR_MS)).commit();
    churn(archiver, 2);
  }

  private ModelCluster log(ClockHistory next) {
    clocks = next;
    return cluster.set(
        ClockDoubt.SETTING, Objects.requireNonNull(next.settings().get(ClockDoubt.SETTING)));
  }

  /** Takes half an hour back, and returns the reset's index or that of the end of its gap. */
  private long resetHalfway(Archiver archiver, boolean isHidden) throws IOException {
    long reset = cluster.resetTime(HOUR_MS / 2, true);
    if (isHidden) {
      return leaveGap(archiver).holes().getLast().to().index();
    }
    churn(archiver, 3);
    return reset;
  }

  /** Archives three entries on either side of a jump. */
  private void jumpAhead(Archiver archiver) throws IOException {
    catchUp(archiver);
    rightIndex = churn(archiver, 3).end().index();
    rightMs = cluster.logTimeMs;
    cluster.logTimeMs += HOUR_MS;
    churn(archiver, 3);
  }

  private Archive leaveGap(Archiver archiver) throws IOException {
    cluster.churn(3);
    cluster.trimmedThrough = cluster.index();
    catchUp(archiver);
    return churn(archiver, 3);
  }
}
