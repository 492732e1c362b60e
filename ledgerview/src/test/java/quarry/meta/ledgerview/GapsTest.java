package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import java.time.YearMonth;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.archive.Archive;
import quarry.meta.archive.ArchiveOfPage;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.FakeCluster.Op;
import quarry.meta.ledgerview.audit.Bill;
import quarry.meta.ledgerview.audit.MonthCoverage;
import quarry.meta.ledgerview.audit.PeriodVerifier;
import quarry.meta.ledgerview.audit.Verifier;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.host.Adoption;
import quarry.meta.ledgerview.host.Adoption.OldClocks;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.periods.StoredPeriod;
import quarry.meta.ledgerview.view.BucketUsage;

/** No time stays unmeasured whose entries can be had. Periods last 10 s, and times are in s. */
@Tag("slow")
class GapsTest extends OnEachEngine {
  private static final List<String> EXACT =
      List.of("1|10000", "2|16000", "3|5010000", "4|2024000", "5|30000", "6|30000");

  @Test
  void periodsAreFilledWhenANodeWithTheEntriesReturns() throws Exception {
    MirrorProcess mirror = skipEntries(null);
    at(60);
    rig.settlePeriods(mirror);
    assertThat(incomplete()).containsExactly("2", "3", "4", "5");

    cluster.regain(0);
    run(mirror);

    assertExact();
  }

  @Test
  void soTheyAreFromAnArchiveThatOnlyAStandbyHas() throws Exception {
    MirrorProcess active = skipEntries(null);
    at(60);
    rig.settlePeriods(active);
    MirrorProcess standby = start(new FakeArchive(cluster));
    rig.step(standby);
    cluster.entryGapMs = 1;
    rig.traffic(100, active, standby);

    assertExact();
  }

  @Test
  void theOpenPeriodThenClosesCompleteThoughTheEntriesHaveGoneAgain() throws Exception {
    MirrorProcess mirror = skipEntries(null);
    cluster.regain(0);
    run(mirror);
    mirror.close();
    cluster.compact();
    at(60);
    rig.settlePeriods(start(null));

    assertExact();
  }

  @Test
  void whatTheArchiveHasOfAGapIsKeptUntilANodeHasTheRest() throws Exception {
    FakeArchive archive = new FakeArchive(cluster);
    archive.endIndex = 0;
    MirrorProcess mirror = skipEntries(archive);
    at(60);
    archive.endIndex = 4;
    run(mirror);
    assertThat(incomplete()).containsExactly("3", "4", "5");

    mirror.close();
    cluster.regain(4);
    run(start(null));

    assertExact();
  }

  @Test
  void aFillThatIsCutShortAtAnyCommitIsFinishedLater() throws Exception {
    skipEntries(null).close();
    at(60);
    rig.settlePeriods(start(null));
    cluster.regain(0);
    for (int fatal = 1; !rig.query("SELECT 1 FROM ledgerview_gaps").isEmpty(); fatal++) {
      assertThat(fatal).isLessThan(100);
      int[] left = {fatal};
      try (MirrorProcess mirror = new MirrorProcess(rig.url, cluster, List.of())) {
        mirror.withMeter(null, null).hook =
            (step, _) -> {
              if (step.equals("commit") && --left[0] <= 0) {
                throw new SQLException("killed");
              }
            };
        for (int steps = 0; steps < 10; steps++) {
          rig.step(mirror);
        }
      }
    }

    assertExact();
  }

  @Test
  void anElectionRightAfterAGapDoesNotEndItsFilling() throws Exception {
    fallBehind();
    MirrorProcess mirror = start(null);
    rig.pollUnchecked(300, mirror);
    cluster.elect();
    at(55);
    at(60);
    rig.settlePeriods(mirror);
    cluster.regain(0);
    run(mirror);

    assertExact();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 30})
  void norDoesAChangeOfThePeriodsLength(int seconds) throws Exception {
    rig.stopCheckingPeriods();
    skipEntries(null).close();
    MirrorProcess mirror =
        rig.start(List.of(new BucketUsage())).withMeter(new PeriodLength(seconds * 1000L), null);
    at(60);
    rig.settlePeriods(mirror);
    cluster.regain(0);
    run(mirror);

    assertThat(incomplete()).isEmpty();
    assertThat(rig.query("SELECT period, byte_ms FROM usage_periods WHERE period <= 5"))
        .containsExactly(
            "1|10000", "2|16000", "3|5010000", "4|2024000", seconds == 2 ? "5|18000" : "5|60000");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredClusterIsBilledFromWhereItsLogBegins(boolean hasLaterBase) throws Exception {
    at(0, Op.put("a", 1));
    at(12);
    FakeCluster restored = new FakeCluster("cluster-b", rig.random);
    IntStream.range(0, 1000).forEach(_ -> at(restored, 5, Op.put("a", 5)));
    restored.compact();
    at(restored, 26);
    at(restored, 35, Op.put("a", 7));
    FakeArchive archive = new FakeArchive(restored);
    archive.gapTo = restored.head();
    at(restored, 50);
    adopt(restored, hasLaterBase ? archive : null);

    assertThat(rig.query("SELECT period, byte_ms, complete FROM usage_periods"))
        .containsExactly("1|10000|1", "2|2000|0", "3|20000|0", "4|60000|1", "5|70000|1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"node", "node in two steps", "archive"})
  void soItIsIfThoseEntriesTurnUpLater(String source) throws Exception {
    at(0, Op.put("a", 1));
    at(12);
    FakeCluster restored = new FakeCluster("cluster-b", rig.random);
    IntStream.range(0, 100).forEach(_ -> at(restored, 5, Op.put("a", 5)));
    long start = restored.head();
    at(restored, 26);
    at(restored, 35, Op.put("a", 7), new Op("zoo", "gone", 1, ""));
    at(restored, 42, new Op("zoo", "gone", 2, ""));
    restored.compact();
    at(restored, 55);
    at(restored, 60);
    adopt(restored, null);
    assertThat(incomplete()).containsExactly("2", "3", "4", "5", "6");

    FakeArchive archive = new FakeArchive(restored);
    archive.gapTo = start;
    archive.hasBase = false;
    try (MirrorProcess mirror = new MirrorProcess(rig.url, restored, List.of())) {
      mirror.withMeter(null, source.equals("archive") ? archive : null);
      if (source.equals("node in two steps")) {
        restored.regain(start + 2);
        rig.pollUnchecked(300, mirror);
        assertThat(incomplete()).containsExactly("2", "3", "4", "5");
      }
      if (!source.equals("archive")) {
        restored.regain(start);
      }
      rig.pollUnchecked(600, mirror);
      assertThat(mirror.failures).isEmpty();
    }

    assertThat(
            rig.query("SELECT period, byte_ms, complete FROM usage_periods WHERE bucket = 'logs'"))
        .containsExactly(
            "1|10000|1", "2|2000|0", "3|20000|0", "4|60000|1", "5|70000|1", "6|70000|1");
    assertThat(rig.query("SELECT byte_ms FROM usage_periods WHERE bucket = 'zoo' AND complete = 1"))
        .containsExactlyInAnyOrder("5000", "18000", "20000");
    at(50);
    assertThat(verify("cluster-a", 10).unchecked()).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5, 6})
  void whatIsLeftOfAGapsPeriodsAfterAPruningIsFilled(int pruned) throws Exception {
    rig.stopCheckingPeriods();
    MirrorProcess mirror = skipEntries(null);
    at(60);
    rig.settlePeriods(mirror);
    Engine.execute(
        rig.url,
        "DELETE FROM ledgerview_period_rows WHERE period <= " + pruned,
        "DELETE FROM ledgerview_periods WHERE period <= " + pruned);
    cluster.regain(0);
    run(mirror);

    assertThat(rig.query("SELECT period, byte_ms FROM usage_periods WHERE complete = 1"))
        .isEqualTo(EXACT.subList(pruned, EXACT.size()));
    assertThat(rig.query("SELECT 1 FROM ledgerview_gaps")).isEmpty();
    assertThat(mirror.warnings)
        .filteredOn(warning -> warning.contains("have been measured"))
        .hasSize(pruned < 5 ? 1 : 0);
  }

  /** As after a failover that a pooler hides. */
  @Test
  void aFillThatTheDatabaseLosesUnnoticedIsMadeAgain() throws Exception {
    rig.stopCheckingPeriods();
    MirrorProcess mirror = skipEntries(null);
    at(60);
    rig.settlePeriods(mirror);
    cluster.regain(0);
    int[] losses = {0};
    mirror.hook =
        (step, _) -> {
          if (step.equals("committed")
              && losses[0] == 0
              && !rig.query("SELECT 1 FROM billing_periods WHERE period = 2 AND complete = 1")
                  .isEmpty()) {
            losses[0]++;
            Engine.execute(rig.url, "UPDATE ledgerview_periods SET complete = 0 WHERE period = 2");
          }
        };
    rig.pollUnchecked(600, mirror);

    assertThat(losses).containsExactly(1);
    assertExact();
  }

  @Test
  void measuringResumesWhereTheLogBeginsAndNotAtItsEnd() throws Exception {
    fallBehind();
    at(35);
    at(45);
    at(60);
    resumeAt(61);

    assertThat(rig.query("SELECT period, byte_ms, complete FROM usage_periods"))
        .containsExactly("1|10000|1", "2|2000|0", "3|0|0", "4|15000|0", "5|30000|1", "6|30000|1");
  }

  @Test
  void totalsFromBeforeTheLogsStartCostNoneOfTheLog() throws Exception {
    at(0, Op.put("a", 1));
    at(12);
    rig.settlePeriods(start(null));
    at(13);
    at(14, Op.put("a", 2));
    try (MirrorProcess withoutMeter = rig.start(List.of(new BucketUsage()))) {
      rig.pollUnchecked(50, withoutMeter);
    }
    at(32, Op.put("a", 3));
    cluster.compact();
    for (int second = 35; second < 100; second += 5) {
      at(second);
    }
    resumeAt(101);

    assertThat(rig.query("SELECT byte_ms, complete FROM usage_periods WHERE period >= 5"))
        .hasSize(6)
        .containsOnly("30000|1");
  }

  @Test
  void aLogThatIsTrimmedFasterThanItIsReadBackDoesNotKeepTheMeterFromItsEnd() throws Exception {
    fallBehind();
    cluster.entryGapMs = 1;
    cluster.writeRandom(100);
    MirrorProcess mirror = start(null);
    for (int step = 0; step < 600; step++) {
      cluster.writeRandom(1);
      cluster.regain(cluster.head() - 60);
      rig.step(mirror);
    }

    assertThat(rig.step(mirror).get("usage_periods")).isGreaterThan(cluster.head() - 20);
  }

  @Test
  void itResumesAfterAResetThatTheLogStillHolds() throws Exception {
    rig.stopCheckingPeriods();
    fallBehind();
    at(35);
    at(95);
    at(41);
    at(45);
    at(60);
    resumeAt(61);

    assertThat(rig.query("SELECT 1 FROM ledgerview_time_resets")).hasSize(1);
    assertThat(rig.query("SELECT 1 FROM billing_periods WHERE period > 6")).isEmpty();
    assertThat(rig.query("SELECT byte_ms, complete FROM usage_periods WHERE period = 6"))
        .containsExactly("30000|1");
  }

  @Test
  void theMeterCatchesUpAfterAGapWithAnIdleLeadersNextEntry() throws Exception {
    fallBehind();
    MirrorProcess mirror = start(null);
    rig.pollUnchecked(300, mirror);
    at(33);
    rig.pollUnchecked(300, mirror);

    assertThat(rig.step(mirror)).containsEntry("usage_periods", cluster.head());
  }

  @Test
  void aDatabasesFirstPeriodIsFilledToo() throws Exception {
    at(0, Op.put("a", 1));
    at(2);
    cluster.compact();
    resumeAt(5);
    at(12);
    cluster.regain(0);
    run(start(null));

    assertThat(rig.query("SELECT period, byte_ms, complete FROM usage_periods"))
        .containsExactly("1|10000|1");
  }

  @Test
  void aGapWhoseRecordIsDamagedIsFilledWithoutIt() throws Exception {
    skipEntries(null).close();
    Engine.execute(rig.url, "UPDATE ledgerview_gaps SET meter = substr(meter, 1, 9)");
    cluster.regain(0);
    MirrorProcess mirror = start(null);
    run(mirror);

    assertThat(mirror.failures).as("failures, as from decoding the record").isEmpty();
    assertThat(incomplete()).isEmpty();
    rig.step();
  }

  @Test
  void anArchiveThatIsBehindIsWaitedForWhileItAdvances() throws Exception {
    IntStream.range(0, 6).forEach(_ -> at(0));
    fallBehind();
    FakeArchive archive = new FakeArchive(cluster);
    MirrorProcess mirror = start(archive);
    for (archive.endIndex = 0; archive.endIndex <= cluster.head(); archive.endIndex++) {
      rig.pollUnchecked(100, mirror);
    }

    assertThat(mirror.warnings).isEmpty();
    assertThat(rig.query("SELECT period FROM billing_periods WHERE complete = 1")).hasSize(3);
  }

  @Test
  void aStandbyThatCannotReadTheArchiveLeavesTheOthersWorkAlone() throws Exception {
    at(0, IntStream.range(0, 200).mapToObj(i -> new Op("b" + i, "k", 1, "")).toArray(Op[]::new));
    rig.settlePeriods(start(null));
    at(10);
    cluster.compact();
    FakeArchive unmounted = new FakeArchive(cluster);
    unmounted.unreadable = true;
    MirrorProcess healthy = rig.start(List.of()).withMeter(null, new FakeArchive(cluster));
    MirrorProcess standby = rig.start(List.of()).withMeter(null, unmounted);
    for (int steps = 0;
        steps < 200 && rig.query("SELECT 1 FROM billing_periods").isEmpty();
        steps++) {
      rig.step(healthy, standby);
    }

    assertThat(healthy.fenced).isZero();
    assertThat(rig.query("SELECT complete FROM billing_periods")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAdoptedClusterIsBilledFromItsFirstEntryThatIsNotOfABilledTime(boolean onlyArchived)
      throws Exception {
    at(0, Op.put("a", 1));
    at(12);
    FakeCluster restored = new FakeCluster("cluster-b", rig.random);
    at(restored, 5, Op.put("a", 5), Op.put("gone", 100));
    at(restored, 26);
    at(restored, 35, Op.delete("gone"), new Op("zoo", "new", 7, ""));
    at(restored, 50);
    FakeArchive archive = new FakeArchive(restored);
    if (onlyArchived) {
      restored.compact();
      archive.gapTo = 1;
    }
    adopt(restored, archive);

    assertThat(rig.query("SELECT period, bucket, byte_ms, complete FROM usage_periods"))
        .containsExactly(
            "1|logs|10000|1",
            "2|logs|2000|0",
            "3|logs|420000|0",
            "4|logs|550000|1",
            "4|zoo|35000|1",
            "5|logs|50000|1",
            "5|zoo|70000|1");
  }

  @Test
  void aClusterThatMayOnlyHaveStoodByIsExactFromItsAdoptionOn() throws Exception {
    at(0, Op.put("a", 1));
    at(12);
    FakeCluster restored = new FakeCluster("cluster-b", rig.random);
    at(restored, 15, Op.put("a", 1));
    at(restored, 45);
    adopt(restored, null, Long.MAX_VALUE);
    at(restored, 60);
    try (MirrorProcess mirror = new MirrorProcess(rig.url, restored, List.of(new BucketUsage()))) {
      rig.pollUnchecked(100, mirror.withMeter(null, null));
    }

    assertThat(rig.query("SELECT period, complete FROM billing_periods"))
        .containsExactly("1|1", "2|0", "3|0", "4|0", "5|0", "6|1");
  }

  @Test
  void aClusterWithASlowClockIsNotAdopted() throws Exception {
    at(0, Op.put("a", 1));
    at(38);
    FakeCluster restored = new FakeCluster("cluster-b", rig.random);
    at(restored, 31, Op.put("a", 1));

    assertThatThrownBy(() -> adopt(restored, null, Long.MAX_VALUE))
        .hasMessageContaining("Set its voters' clocks");
    assertThat(rig.query("SELECT cluster_id FROM ledgerview_meta")).containsExactly("cluster-a");
  }

  @Test
  void norIsOneWhoseClockTheDatabaseNowSharesUnlessTheOldOneIsSaidToHaveBeenAhead()
      throws Exception {
    cluster.clockMs = System.currentTimeMillis() + 600_000;
    cluster.write(Op.put("a", 1));
    rig.settlePeriods(start(null));
    rig.stopConcurrentReader();
    Engine.execute(rig.url, "UPDATE ledgerview_meter SET committed_at_ms = time_ms");
    FakeCluster restored = new FakeCluster("cluster-b", rig.random);
    restored.clockMs = cluster.clockMs - 600_000;
    restored.write(Op.put("a", 1));
    SourceReader source = new SourceReader(restored);

    try (Database database = new Database(rig.dialect())) {
      assertThatThrownBy(() -> Adoption.adopt(database, "cluster-a", source))
          .hasMessageContaining("Set its voters' clocks");
      assertThat(Adoption.adopt(database, "cluster-a", source, Long.MAX_VALUE, OldClocks.AHEAD))
          .isTrue();
    }
  }

  @Test
  void aNewDatabaseMeasuresALogThatBeginsLaterFromItsStart() throws Exception {
    rig.stopCheckingPeriods();
    at(0, Op.put("a", 1));
    cluster.compact();
    at(5);
    at(15, Op.put("a", 2));
    at(32);

    rig.pollUnchecked(200, start(null));

    assertThat(rig.query("SELECT byte_ms FROM usage_periods WHERE complete = 1"))
        .containsExactly("15000", "20000");
  }

  @Test
  void theOldClustersArchiveGivesTheSumsOfWhatClosedAfterAnAdoption() throws Exception {
    at(0, Op.put("a", 1));
    rig.settlePeriods(start(null));
    FakeCluster restored = new FakeCluster("cluster-b", rig.random);
    at(restored, 32, Op.put("a", 1));
    at(restored, 45);
    adopt(restored, null);
    at(15, Op.put("a", 3));
    at(50);

    assertThat(verify("cluster-a", 10).differences())
        .extracting(Verifier.Difference::expected)
        .containsExactly(new ViewRow(List.of("logs", "STANDARD"), List.of(20_000L)));
    assertThat(verify("cluster-a", 30).unchecked()).contains("another history");
    assertThat(verify("a-stranger", 10).unchecked()).contains("another history");
  }

  private PeriodVerifier.Outcome verify(String clusterId, int second) throws Exception {
    Archive archive =
        ArchiveOfPage.write(
            folder.resolve(clusterId + second), clusterId, cluster.changePage(0, cluster.head()));
    long timeMs = FakeCluster.START_MS + second * 1000L;
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(rig.dialect());
        PeriodVerifier verifier = new PeriodVerifier(archive)) {
      StoredPeriod stored = snapshot.periods().between(timeMs, timeMs + 1).getFirst();
      return verifier.verify(snapshot.periods(), stored, snapshot.periods().rows(stored.period()));
    }
  }

  private void adopt(FakeCluster restored, @Nullable FakeArchive archive) throws Exception {
    adopt(restored, archive, FakeCluster.START_MS);
  }

  private void adopt(FakeCluster restored, @Nullable FakeArchive archive, long servedSinceMs)
      throws Exception {
    rig.settlePeriods(start(null));
    rig.stopConcurrentReader();
    try (Database database = new Database(rig.dialect());
        MirrorProcess mirror = new MirrorProcess(rig.url, restored, List.of(new BucketUsage()))) {
      Adoption.adopt(
          database, "cluster-a", new SourceReader(restored), servedSinceMs, OldClocks.UNKNOWN);
      rig.pollUnchecked(100, mirror.withMeter(null, archive));
      assertThat(mirror.failures).isEmpty();
    }
  }

  /** The meter stops at 12 s. The log then loses everything up to 32 s. */
  private void fallBehind() throws Exception {
    at(0, Op.put("a", 1));
    at(12);
    rig.settlePeriods(start(null));
    at(14, Op.put("a", 2));
    at(25, Op.put("a", 1000));
    at(32, Op.put("a", 3));
    cluster.compact();
  }

  private MirrorProcess skipEntries(@Nullable FakeArchive archive) throws Exception {
    fallBehind();
    MirrorProcess mirror = start(archive);
    rig.pollUnchecked(300, mirror);
    at(45);
    rig.settlePeriods(mirror);
    return mirror;
  }

  private void resumeAt(int second) throws Exception {
    MirrorProcess mirror = start(null);
    rig.pollUnchecked(300, mirror);
    at(second);
    run(mirror);
  }

  /** For long enough to try the gap again. */
  private void run(MirrorProcess mirror) throws Exception {
    rig.pollUnchecked(300, mirror);
    rig.settlePeriods(mirror);
    assertThat(mirror.failures).isEmpty();
  }

  private void assertExact() throws Exception {
    assertThat(rig.query("SELECT period, byte_ms FROM usage_periods WHERE complete = 1"))
        .isEqualTo(EXACT);
    assertThat(rig.query("SELECT 1 FROM ledgerview_gaps")).isEmpty();
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(rig.dialect())) {
      Bill bill = Bill.read(snapshot, MonthCoverage.read(snapshot, YearMonth.of(2027, 1)));
      assertThat(bill.coverage().flaws()).isEmpty();
    }
  }

  private List<String> incomplete() throws Exception {
    return rig.query("SELECT period FROM billing_periods WHERE complete = 0");
  }

  private MirrorProcess start(@Nullable FakeArchive archive) {
    return rig.start(List.of(new BucketUsage())).withMeter(new PeriodLength(10_000), archive);
  }

  private void at(int second, Op... ops) {
    at(cluster, second, ops);
  }

  private static void at(FakeCluster log, int second, Op... ops) {
    log.clockMs = FakeCluster.START_MS + second * 1000L;
    log.write(ops);
  }
}
