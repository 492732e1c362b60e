package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.sql.SQLException;
import java.time.YearMonth;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.follow.Source;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.FakeCluster.Op;
import quarry.meta.ledgerview.audit.Bill;
import quarry.meta.ledgerview.audit.MonthCoverage;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.host.Adoption;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.protocol.TimeReset;
import quarry.meta.protocol.UnwatchedTime;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** Which periods a reset of the log's time puts in doubt. They last 100 s, and times are in s. */
@Tag("slow")
class WrongClocksTest extends OnEachEngine {
  /** What a pin tells of release 0.2.0. Null for nodes before 0.4.0. */
  private @Nullable ByteString oldReset;

  private PeriodLength length = new PeriodLength(100_000);

  @BeforeEach
  void runWithRightClocks() throws Exception {
    rig.stopCheckingPeriods();
    at(0, Op.put("a", 1));
    tick(0, 250);
  }

  @Test
  void aPeriodThatAJumpClosedIsInDoubtThoughTheResetComesAfterItsTrueEnd() throws Exception {
    tick(380, 440);
    mirror();
    tick(315, 520);
    mirror();

    assertThat(closedEarly()).containsExactly(200, 300);
    assertThat(exact("usage_periods")).containsExactly(0, 100, 400);
  }

  @Test
  void anOutageWhileTheClocksAreWrongDoesNotHideTheirJump() throws Exception {
    tick(380, 440);
    tick(650, 660);
    at(535);
    mirror();

    assertThat(closedEarly()).containsExactly(200, 300, 400, 500);
  }

  @Test
  void jumpsAddUp() throws Exception {
    tick(320, 540);
    tick(610, 620);
    at(490);
    mirror();

    assertThat(closedEarly()).containsExactly(200, 300, 400, 500);
  }

  /** The log's time stands still until the reset, which comes 35 s after the clocks are right. */
  @Test
  void aLateResetDoesNotHideTheFirstOfTwoJumps() throws Exception {
    tick(280, 540);
    tick(610, 620);
    at(555);
    mirror();

    assertThat(closedEarly()).containsExactly(200, 300, 400, 500);
  }

  @Test
  void clocksThatCreptAheadPutEveryPeriodInDoubt() throws Exception {
    at(230);
    mirror();

    assertThat(closedEarly()).containsExactly(0, 100);
  }

  @Test
  void aResetWithinTheClocksToleranceNeitherMarksNorHidesAJump() throws Exception {
    tick(380, 440);
    at(438);
    mirror();
    assertThat(closedEarly()).isEmpty();
    tick(440, 540);
    at(415);
    mirror();

    assertThat(closedEarly()).containsExactly(200, 300, 400);
  }

  @Test
  void aSecondResetLeavesWhatWasMeasuredRightlySinceTheFirst() throws Exception {
    at(900);
    tick(255, 450);
    at(560);
    tick(455, 500);
    mirror();

    assertThat(exact("usage_periods")).containsExactly(0, 100);
    assertThat(exact("repeated_usage_periods")).containsExactly(300);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aResetInAGapIsFound(boolean anotherFollows) throws Exception {
    at(520);
    mirror();
    at(255, Op.put("a", 1000));
    tick(260, 600);
    if (anotherFollows) {
      at(599);
    }
    missUpTo(610);

    assertThat(exact("usage_periods")).containsExactly(0, 100);
    assertThat(bill().coverage().flaws()).anyMatch(flaw -> flaw.contains("closed early"));
  }

  @Test
  void aResetThatWasSeenIsNotTakenUpAgainAfterAGap() throws Exception {
    at(900);
    tick(255, 450);
    mirror();
    tick(455, 460);
    missUpTo(470);

    assertThat(exact("repeated_usage_periods")).containsExactly(300);
  }

  @Test
  void aMarkThatIsClearedMakesNoPeriodExact() throws Exception {
    at(520);
    tick(255, 600);
    mirror();
    Engine.execute(rig.url, "UPDATE ledgerview_periods SET closed_early = 0");

    assertThat(exact("usage_periods")).doesNotContain(200, 300, 400);
    assertThatThrownBy(this::bill).hasMessageContaining("checksum");
  }

  @Test
  void aRestartWhileTheLogCatchesUpWithAResetMakesUpNoOther() throws Exception {
    at(290);
    at(255);
    mirror();
    at(260);
    MirrorProcess restarted = start();
    rig.settlePeriods(restarted);

    assertThat(restarted.warnings).isEmpty();
    assertThat(rig.query("SELECT 1 FROM ledgerview_time_resets")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aGapThatHeldAResetIsNeverFilledAsExact(boolean recorded) throws Exception {
    mirror();
    at(520);
    tick(255, 600);
    if (!recorded) {
      cluster.settings.clear();
    }
    missUpTo(610);
    cluster.regain(0);
    rig.pollUnchecked(300, start());

    assertThat(exact("usage_periods")).isSubsetOf(0, 100);
    assertThat(rig.query("SELECT 1 FROM ledgerview_gaps")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aJumpOverWholePeriodsIsFoundThoughFormatTwoDidNotRecordIt(boolean outageFollows)
      throws Exception {
    at(750);
    mirror();
    Engine.executeAsMirror(
        rig.url,
        "DELETE FROM ledgerview_time_jumps",
        "INSERT INTO ledgerview_time_resets SELECT 1, time_ms, 0 FROM ledgerview_meter");
    int resumed = outageFollows ? 1300 : 755;
    at(resumed);
    at(resumed - 495);
    mirror();

    assertThat(exact("usage_periods")).containsExactly(0, 100);
  }

  @Test
  void aJumpThatIsWaitedOutLeavesNoPeriodExact() throws Exception {
    step(250, 520);
    tick(521, 600);
    mirror();

    assertThat(exact("usage_periods")).containsExactly(0, 100);
    assertThat(starts("billing_periods WHERE provisional = 1")).containsExactly(200, 300, 400);
    assertThat(bill().coverage().flaws()).singleElement().asString().contains("provisional");
  }

  /** That leader logs no step. The next one logs until when that was so. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesOneUnderALeaderOfTheOldRelease(boolean isMirroredFirst) throws Exception {
    tick(520, 600);
    if (isMirroredFirst) {
      mirror();
    }
    cluster.inPins.setUnwatchedTime(new UnwatchedTime(0, millis(600)).encode());
    at(601);
    mirror();
    assertThat(exact("usage_periods")).containsExactly(0, 100);

    cluster.inPins.setUnwatchedTime(new UnwatchedTime(millis(602), millis(602)).encode());
    at(602);
    mirror();
    assertThat(exact("usage_periods")).containsExactly(0, 100, 200, 300, 400, 500);
  }

  @Test
  void anOutageAfterThatReleaseNeedsNoConfirmation() throws Exception {
    tick(255, 310);
    cluster.inPins.setUnwatchedTime(new UnwatchedTime(0, millis(250)).encode());
    at(600);
    mirror();

    assertThat(exact("usage_periods")).containsExactly(0, 100, 200, 300, 400, 500);
  }

  /** Nothing then records until when release 0.3.0 led. */
  @Test
  @ExpectedToFail(
      value = "journal/bugs/exact-bills-after-wrong-clocks.md",
      withExceptions = AssertionError.class)
  void norDoesOneInAClusterThatTheNextReleaseTookToLevelThree() throws Exception {
    tick(520, 600);
    mirror();

    assertThat(exact("usage_periods")).containsExactly(0, 100);
  }

  /** A leader of 0.3.0 logged no step, so the cluster's doubt reaches back only 31 days. */
  @Test
  void aResetMarksAnUnloggedJumpThatIsOlderThanItsDoubt() throws Exception {
    length = new PeriodLength(86_400_000);
    int later = 40 * 86_400;
    at(86_400);
    at(later);
    mirror();
    Engine.executeAsMirror(
        rig.url, "DELETE FROM ledgerview_time_jumps WHERE to_ms = " + millis(later));
    step(later, later - 270);
    confirm(later - 270);
    mirror();

    assertThat(closedEarly()).hasSize(40);
  }

  @Test
  void confirmingAStepMakesItsPeriodsExact() throws Exception {
    step(250, 520);
    mirror();
    confirm(525);
    mirror();

    assertThat(exact("usage_periods")).containsExactly(0, 100, 200, 300, 400);
  }

  /** The log's time stands at 530 until the clocks get there. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStepThatIsUndoneMarksItsPeriodsThoughTheResetIsLateOrNeverComes(boolean isReset)
      throws Exception {
    step(250, 520);
    tick(525, 530);
    step(530, 260);
    mirror();
    if (isReset) {
      confirm(528);
    }
    tick(530, 700);
    mirror();

    assertThat(closedEarly()).containsExactly(200, 300, 400, 500);
    assertThat(exact("usage_periods")).containsExactly(0, 100, 600);
  }

  @Test
  void aResetMarksNothingForAnOutageBeforeAStepThatWasSeen() throws Exception {
    tick(380, 540);
    step(540, 720);
    step(720, 540);
    confirm(545);
    tick(550, 700);
    mirror();

    assertThat(closedEarly()).containsExactly(500, 600);
    assertThat(exact("usage_periods")).containsExactly(0, 100, 200, 300, 400);
    assertThat(exact("repeated_usage_periods")).containsExactly(600);
  }

  @Test
  void aStepInAGapIsFound() throws Exception {
    mirror();
    step(250, 320);
    missUpTo(330);
    tick(335, 600);
    mirror();

    assertThat(exact("usage_periods")).containsExactly(0, 100);
  }

  @Test
  void soIsOneThatAMirrorOfFormatThreePassedOver() throws Exception {
    step(250, 520);
    mirror();
    Engine.execute(
        rig.url, "DELETE FROM ledgerview_time_doubts", "UPDATE ledgerview_meta SET format = 3");
    at(521);
    mirror();

    assertThat(exact("usage_periods")).containsExactly(0, 100);
  }

  @Test
  void adoptingAnotherClusterConfirmsNothing() throws Exception {
    step(250, 520);
    mirror();
    try (Database database = new Database(rig.dialect())) {
      database.adopt("cluster-b", 7, Long.MAX_VALUE);
    }

    assertThat(closedEarly()).containsExactly(200, 300, 400);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOutageOfALostClusterIsConfirmedAtItsAdoption(boolean wasBeforeUpgrade) throws Exception {
    if (wasBeforeUpgrade) {
      cluster.inPins.setUnwatchedTime(new UnwatchedTime(0, millis(520)).encode());
    } else {
      cluster.clocks = cluster.clocks.unwatched(millis(250), millis(490));
    }
    tick(490, 520);
    mirror();
    assertThat(exact("usage_periods")).containsExactly(0, 100);

    restoreAndVouchAt(530);
    try (MirrorProcess mirror = new MirrorProcess(rig.url, cluster, List.of(new BucketUsage()))) {
      rig.pollUnchecked(100, mirror.withMeter(length, null));
      confirm(531);
      rig.pollUnchecked(100, mirror);
    }

    assertThat(exact("usage_periods")).containsExactly(0, 100, 200, 300, 400);
  }

  @Test
  void anAdoptionWithoutAWordOnProvisionalPeriodsChangesNothing() throws Exception {
    step(250, 520);
    mirror();
    cluster = new FakeCluster("cluster-b", rig.random);
    at(530, Op.put("a", 1));
    SourceReader source = new SourceReader(cluster);

    try (Database database = new Database(rig.dialect())) {
      assertThatThrownBy(() -> Adoption.adopt(database, "cluster-a", source))
          .hasMessageContainingAll("--old-clocks-were-right", "--old-clocks-were-wrong");
      assertThat(database.clusterId()).isEqualTo("cluster-a");
      assertThat(closedEarly()).isEmpty();

      Adoption.adopt(database, "cluster-a", source, Long.MAX_VALUE, Adoption.OldClocks.WRONG);
    }
    assertThat(closedEarly()).containsExactly(200, 300, 400);
  }

  @Test
  void butNotWhileItsTimeIsAheadOfTheNewClusters() throws Exception {
    step(250, 520);
    mirror();

    assertThatThrownBy(() -> restoreAndVouchAt(300)).hasMessageContaining("the cluster's time is");
    try (Database database = new Database(rig.dialect())) {
      assertThatThrownBy(() -> database.confirmClocks(millis(300)))
          .hasMessageContaining("cannot both be right");
    }
    assertThat(exact("usage_periods")).containsExactly(0, 100);
  }

  @Test
  void norAreStepsThatWereUndone() throws Exception {
    step(250, 320);
    step(320, 250);
    tick(325, 520);
    mirror();

    restoreAndVouchAt(530);

    assertThat(closedEarly()).containsExactly(200, 300);
  }

  private void restoreAndVouchAt(int second) {
    var inBackup = cluster.clocks;
    cluster = new FakeCluster("cluster-b", rig.random);
    cluster.clocks = inBackup.unwatched(0, millis(second));
    at(second, Op.put("a", 1));
    try (Database database = new Database(rig.dialect())) {
      SourceReader source = new SourceReader(cluster);
      Adoption.adopt(database, "cluster-a", source, Long.MAX_VALUE, Adoption.OldClocks.RIGHT);
    }
  }

  @Test
  void aDoubtThatABackupBringsBackSparesWhatTheFormerLogConfirmed() throws Exception {
    step(250, 320);
    var inBackup = cluster.clocks;
    confirm(321);
    tick(325, 520);
    mirror();
    cluster = new FakeCluster("cluster-b", rig.random);
    cluster.clocks = inBackup.unwatched(0, millis(530));
    at(530, Op.put("a", 1));
    try (Database database = new Database(rig.dialect());
        MirrorProcess mirror = new MirrorProcess(rig.url, cluster, List.of(new BucketUsage()))) {
      database.adopt("cluster-b", 0, millis(530));
      rig.pollUnchecked(100, mirror.withMeter(length, null));
      assertThat(exact("usage_periods")).containsExactly(0, 100, 200, 300, 400);
      confirm(531);
      rig.pollUnchecked(100, mirror);
    }

    assertThat(exact("usage_periods")).containsExactly(0, 100, 200, 300, 400);
  }

  @Test
  void aStepBackAfterAnAdoptionPutsTheFormerLogsPeriodsInDoubtToo() throws Exception {
    tick(255, 520);
    mirror();
    cluster = new FakeCluster("cluster-b", rig.random);
    at(530, Op.put("a", 1));
    try (Database database = new Database(rig.dialect());
        MirrorProcess mirror = new MirrorProcess(rig.url, cluster, List.of(new BucketUsage()))) {
      database.adopt("cluster-b", 0, millis(530));
      tick(535, 560);
      rig.pollUnchecked(100, mirror.withMeter(length, null));
      assertThat(exact("usage_periods")).containsExactly(0, 100, 200, 300, 400);
      step(560, 540);
      rig.pollUnchecked(100, mirror);
      assertThat(exact("usage_periods")).as("while the doubt is open").isEmpty();
      confirm(541);
      rig.pollUnchecked(100, mirror);
    }

    assertThat(exact("usage_periods")).isEmpty();
  }

  @Test
  void aResetInAGapSparesThePeriodsThatBeganAfterIt() throws Exception {
    mirror();
    at(280);
    tick(255, 510);
    missUpTo(515);

    assertThat(closedEarly()).containsExactly(200);
  }

  @Test
  void aGapIsStillFilledAfterALaterReset() throws Exception {
    assertAGapIsFilledAfterALaterReset(true);
  }

  @Test
  void soIsOneWhoseRecordIsLost() throws Exception {
    assertAGapIsFilledAfterALaterReset(false);
  }

  private void assertAGapIsFilledAfterALaterReset(boolean isRecorded) throws Exception {
    mirror();
    tick(255, 340);
    missUpTo(345);
    tick(350, 540);
    step(540, 720);
    step(720, 540);
    confirm(545);
    mirror();
    if (!isRecorded) {
      Engine.execute(rig.url, "DELETE FROM ledgerview_gaps");
    }
    cluster.regain(0);
    rig.pollUnchecked(300, start());

    assertThat(exact("usage_periods")).containsExactly(0, 100, 200, 300, 400);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFilledGapCountsAsAJumpOnlyIfItHeldOne(boolean holdsOne) throws Exception {
    mirror();
    tick(holdsOne ? 280 : 255, 340);
    missUpTo(345);
    cluster.regain(0);
    rig.pollUnchecked(300, start());
    tick(350, 540);
    at(720);
    at(545);
    mirror();

    assertThat(exact("usage_periods"))
        .isEqualTo(holdsOne ? List.of(0, 100) : List.of(0, 100, 200, 300, 400));
  }

  @Test
  void anOutageDoesNotHideJumpsThatAddUp() throws Exception {
    tick(320, 540);
    tick(610, 620);
    tick(900, 910);
    at(780);
    mirror();

    assertThat(exact("usage_periods")).doesNotContain(200, 300, 400, 500);
  }

  /** The clocks have crept 20 s ahead by the outage. */
  @Test
  void anOutageDoesNotHideADrift() throws Exception {
    tick(380, 390);
    at(370);
    mirror();

    assertThat(exact("usage_periods")).doesNotContain(0, 100);
  }

  @Test
  void aResetInAGapIsFoundThoughTheSecondReleaseMadeIt() throws Exception {
    at(520);
    mirror();
    tick(255, 600);
    upgradeWithLastReset(520, 255);
    missUpTo(610);

    assertThat(exact("usage_periods")).containsExactly(0, 100);
    assertThat(bill().coverage().flaws()).anyMatch(flaw -> flaw.contains("closed early"));
  }

  /** The cluster keeps only the later reset, which is too short to put anything in doubt. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneThatALaterResetHasOverwritten(boolean isInSameGap) throws Exception {
    at(520);
    mirror();
    tick(255, 400);
    if (isInSameGap) {
      at(399);
    }
    tick(405, 600);
    cluster.settings.clear();
    missUpTo(610);
    tick(615, 850);
    if (!isInSameGap) {
      at(849);
    }
    mirror();
    assertThat(exact("usage_periods")).contains(200, 300, 400);

    upgradeWithLastReset(isInSameGap ? 400 : 850, isInSameGap ? 399 : 849);
    at(851);
    mirror();

    assertThat(exact("usage_periods")).containsExactly(0, 100, 700);
  }

  @Test
  void aRunningMirrorLearnsOfItWhenItsNodeIsUpgraded() throws Exception {
    at(520);
    mirror();
    tick(255, 600);
    cluster.settings.clear();
    missUpTo(610);
    MirrorProcess mirror = start();
    LongStream.range(0, 50).forEach(step -> mirror.poll(50 * step));
    assertThat(exact("usage_periods")).contains(200, 300, 400);

    upgradeWithLastReset(520, 255);
    at(611);
    LongStream.range(0, 50).forEach(step -> mirror.poll(70_000 + 50 * step));

    assertThat(exact("usage_periods")).containsExactly(0, 100);
  }

  @Test
  void anOutageBeforeAGapStaysExactIfTheSecondReleaseMadeNoReset() throws Exception {
    at(520);
    mirror();
    tick(525, 600);
    oldReset = ByteString.EMPTY;
    missUpTo(610);

    assertThat(exact("usage_periods")).containsExactly(0, 100, 200, 300, 400);
  }

  @Test
  void soDoesOneAfterItsLastReset() throws Exception {
    at(249);
    tick(250, 310);
    at(620);
    mirror();
    tick(625, 700);
    upgradeWithLastReset(250, 249);
    missUpTo(710);

    assertThat(exact("usage_periods")).containsExactly(0, 100, 300, 400, 500);
  }

  /** Nothing tells whether the clocks jumped at the start of such a period, or ran through it. */
  @Test
  void anyPeriodOfFormatTwoBeforeSuchAGapIsInDoubt() throws Exception {
    tick(270, 420);
    mirror();
    Engine.executeAsMirror(
        rig.url,
        "DELETE FROM ledgerview_time_jumps",
        "INSERT INTO ledgerview_time_resets SELECT 1, time_ms, 0 FROM ledgerview_meter");
    tick(425, 440);
    tick(425, 600);
    upgradeWithLastReset(440, 425);
    missUpTo(610);

    assertThat(closedEarly()).containsExactly(0, 100, 200, 300);
  }

  /** The log that held the gap can no longer be asked whether it had a reset. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneBeforeAGapInALogThatTheDatabaseHasLeft(boolean isLeft) throws Exception {
    tick(255, 420);
    mirror();
    Engine.executeAsMirror(
        rig.url, "INSERT INTO ledgerview_time_resets SELECT 1, time_ms, 0 FROM ledgerview_meter");
    tick(425, 600);
    missUpTo(610);
    tick(615, 720);
    mirror();
    assertThat(closedEarly()).isEmpty();
    if (isLeft) {
      Engine.execute(rig.url, "UPDATE ledgerview_periods SET history_id = 7");
    }

    oldReset = ByteString.EMPTY;
    at(721);
    mirror();

    assertThat(closedEarly()).isEqualTo(isLeft ? List.of(0, 100, 200, 300) : List.of());
  }

  /** Every reset so far was made by release 0.2.0, and the nodes now tell its last. */
  private void upgradeWithLastReset(int from, int to) {
    cluster.settings.clear();
    oldReset = new TimeReset(millis(from), millis(to)).value();
  }

  private Reply withOldReset(Reply reply) {
    if (oldReset == null) {
      return reply;
    }
    // A field that is appended to a message is merged into it.
    ByteString more = Pin.newBuilder().setOldReset(oldReset).build().toByteString();
    return reply.toBuilder().setBody(reply.getBody().concat(more)).build();
  }

  private void missUpTo(int second) throws Exception {
    cluster.compact();
    MirrorProcess mirror = start();
    rig.pollUnchecked(300, mirror);
    at(second);
    rig.settlePeriods(mirror);
  }

  @Test
  void aJumpThatWasResetHidesNoLaterGapFromTheAlert() throws Exception {
    step(320, 5000);
    step(5000, 330);
    confirm(331);
    tick(335, 520);
    mirror();

    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(rig.dialect())) {
      assertThat(snapshot.lastIncompletePeriodEndMs()).isEqualTo(millis(400));
    }
  }

  @Test
  void norDoesItLeaveRowsForEachPeriodThatItSpanned() throws Exception {
    step(320, 5000);
    step(5000, 330);
    confirm(331);
    rig.settlePeriods(start().withMeter(length, null, new AgreeingClock(millis(331))));

    assertThat(rig.query("SELECT period FROM ledgerview_period_rows")).hasSizeLessThan(10);
  }

  private void mirror() throws Exception {
    rig.settlePeriods(start());
  }

  private MirrorProcess start() {
    Source nodes =
        new Source() {
          @Override
          public String clusterId() {
            return cluster.clusterId();
          }

          @Override
          public CompletableFuture<Reply> send(Request request) {
            return cluster
                .send(request)
                .thenApply(reply -> request.hasOpenPin() ? withOldReset(reply) : reply);
          }
        };
    return rig.start(nodes, List.of(new BucketUsage())).withMeter(length, null);
  }

  private Bill bill() {
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(rig.dialect())) {
      return Bill.read(snapshot, MonthCoverage.read(snapshot, YearMonth.of(2027, 1)));
    }
  }

  private List<Integer> closedEarly() throws SQLException {
    return starts("billing_periods WHERE closed_early = 1 AND complete = 0");
  }

  private List<Integer> exact(String view) throws SQLException {
    return starts(view + " WHERE complete = 1");
  }

  private List<Integer> starts(String from) throws SQLException {
    String query = "SELECT (start_ms - %d) / 1000 FROM %s".formatted(FakeCluster.START_MS, from);
    return rig.query(query).stream().map(Integer::valueOf).sorted().toList();
  }

  /** The leader sees the clocks step, just after an entry of the first time. */
  private void step(int from, int to) {
    cluster.clocks = cluster.clocks.stepped(millis(from), millis(to), millis(to) - millis(from));
    at(Math.max(from, to));
  }

  /** As {@code reset-time} does. */
  private void confirm(int second) {
    cluster.clocks = cluster.clocks.confirmed(millis(second));
    at(second);
  }

  private static long millis(int second) {
    return FakeCluster.START_MS + second * 1000L;
  }

  /** Logs the time as often as it takes to make no jump. */
  private void tick(int from, int to) {
    IntStream.iterate(from, second -> second <= to, second -> second + 5).forEach(this::at);
  }

  private void at(int second, Op... ops) {
    cluster.clockMs = millis(second);
    cluster.write(ops);
  }
}
