package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.archive.Archive;
import quarry.meta.archive.ArchiveOfPage;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.audit.PeriodRepair;
import quarry.meta.ledgerview.audit.PeriodVerifier;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.host.Adoption;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.periods.AdoptionTable.Served;
import quarry.meta.ledgerview.sql.periods.StoredPeriod;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.protocol.wire.ChangePage;

/** The rig checks the sums and indexes of each period that becomes complete against the writes. */
@Tag("slow")
class PeriodRepairTest extends OnEachEngine {
  @TempDir Path archives;

  @Test
  void aFirstPeriodAndAGapOfWhichNothingIsStoredAreCompleted() throws Exception {
    missEntries(3);
    missEntries(50);
    Engine.execute(rig.url, "DELETE FROM ledgerview_gaps");
    assertThat(incomplete()).contains("1").hasSizeGreaterThan(5);
    Archive archive = archiveUpTo(cluster.head());

    assertThat(repair(archive)).allMatch(result -> result.problem() == null);

    assertThat(incomplete()).isEmpty();
    rig.step();
    assertExactPeriodsVerify(archive);
  }

  @Test
  void periodsThatTheArchiveDoesNotHoldWholeStayIncomplete() throws Exception {
    missEntries(0);
    missEntries(50);

    List<PeriodRepair.Result> results = repair(archiveUpTo(45));

    assertThat(results.getFirst().problem()).isNull();
    assertThat(results.getLast().problem()).contains("does not hold");
    assertThat(incomplete()).containsExactly("6", "7", "8", "9", "10");
    rig.step();
  }

  @Test
  void soDoThoseInWhichTheClocksMayHaveBeenWrongThoughTheMirrorHasNotHeardOfThat()
      throws Exception {
    missEntries(0);
    missEntries(50);
    List<String> before = incomplete();
    cluster.clocks = cluster.clocks.stepped(cluster.clockMs, cluster.clockMs - 60_000, -60_000);
    cluster.write();

    assertThat(repair(archiveUpTo(cluster.head())))
        .allSatisfy(result -> assertThat(result.problem()).contains("wrong clock"));

    assertThat(incomplete()).isNotEmpty().isEqualTo(before);
  }

  @Test
  void anArchiveProvesNoCompletePeriodThatItKnowsToBeMisdated() throws Exception {
    missEntries(0);
    long trueMs = cluster.clockMs;
    cluster.clockMs += 10_000;
    cluster.clocks = cluster.clocks.unwatched(trueMs, cluster.clockMs);
    cluster.write();
    run();
    cluster.clocks =
        cluster.clocks.stepped(cluster.clockMs, trueMs + 100, -10_000).confirmed(trueMs + 100);
    cluster.clockMs = trueMs + 100;
    cluster.write();

    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(rig.dialect());
        PeriodVerifier verifier = new PeriodVerifier(archiveUpTo(cluster.head()))) {
      List<StoredPeriod> all = snapshot.periods().between(0, Long.MAX_VALUE);
      assertThat(all).hasSize(12).allMatch(StoredPeriod::isExact);
      assertThat(all)
          .filteredOn(stored -> !verifier.leavesTimeUnproved(stored, all))
          .isEqualTo(all.subList(0, 2));
    }
  }

  @Test
  void damageToTheArchiveDoesNotKeepLaterPeriodsFromBeingTried() throws Exception {
    missEntries(0);
    missEntries(50);
    Archive archive = archiveUpTo(cluster.head());
    try (var files = Files.list(archives.resolve("changes"))) {
      for (Path file : files.toList()) {
        Files.write(file, new byte[(int) Files.size(file)]);
      }
    }
    List<PeriodRepair.Result> results = new ArrayList<>();

    try (Database database = new Database(rig.dialect())) {
      assertThatIOException()
          .isThrownBy(() -> new PeriodRepair(database).run(archive, results::add));
    }
    assertThat(results).hasSameSizeAs(incomplete()).hasSizeGreaterThan(1);
  }

  @Test
  void anArchiveOfAnotherClusterCompletesNothing() throws Exception {
    missEntries(3);
    Archive other = ArchiveOfPage.write(archives, "other", cluster.changePage(0, cluster.head()));

    assertThat(repair(other).getFirst().problem()).contains("another history");

    assertThat(incomplete()).containsExactly("1");
  }

  @Test
  void theOldClustersArchiveCompletesWhatItsMirrorHadNotRead() throws Exception {
    Archive old = adoptAnEmptyCluster();

    repairServedUntil(8500, old);

    assertThat(incomplete()).containsExactly("7", "8", "9");
    assertExactPeriodsVerify(old);
  }

  @Test
  void theNewClustersArchiveProvesNothingAboutTheTimeBeforeItsLog() throws Exception {
    adoptAnEmptyCluster();
    Archive fresh =
        ArchiveOfPage.write(
            archives.resolve("b"), "cluster-b", cluster.changePage(0, cluster.head()));

    repair(fresh);

    assertThat(incomplete()).containsExactly("3", "4", "5", "6", "7", "8", "9");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2000000, false", "2000000, true", "0, true"})
  void neitherArchiveCompletesAPeriodThatTwoRunningClustersShare(long newSize, boolean usesOld)
      throws Exception {
    rig.stopCheckingPeriods();
    cluster.entryGapMs = 100;
    while (cluster.head() < 26) {
      cluster.write(FakeCluster.Op.put("old", 1_000_000));
    }
    run();
    while (cluster.head() < 60) {
      cluster.write(FakeCluster.Op.put("old", 1_000_000));
    }
    Archive old =
        ArchiveOfPage.write(
            archives.resolve("a"), cluster.clusterId(), cluster.changePage(0, cluster.head()));
    cluster = new FakeCluster("cluster-b", rig.random);
    cluster.entryGapMs = 100;
    while (cluster.head() < 60) {
      cluster.write(FakeCluster.Op.put("new", newSize));
    }
    try (Database database = new Database(rig.dialect())) {
      // Each archive gets the time of adoption that favours it, so that only the sharing stops it.
      database.adopt("cluster-b", 0, usesOld ? Long.MAX_VALUE : FakeCluster.START_MS);
    }
    run();
    String amount = "SELECT sum(byte_ms) FROM ledgerview_period_rows WHERE period = 3";
    List<String> measured = rig.query(amount);
    assertThat(incomplete()).contains("3");

    repair(
        usesOld
            ? old
            : ArchiveOfPage.write(
                archives.resolve("b"), "cluster-b", cluster.changePage(0, cluster.head())));

    assertThat(rig.query(amount)).isEqualTo(measured);
    assertThat(incomplete()).contains("3");
  }

  @Test
  void theOldArchiveCompletesAStandbysPeriodsOnTheOperatorsWord() throws Exception {
    rig.stopCheckingPeriods();
    cluster.entryGapMs = 100;
    while (cluster.head() < 60) {
      cluster.write(FakeCluster.Op.put("old", 1000));
      if (cluster.head() == 26) {
        run();
      }
    }
    Archive old = archiveUpTo(cluster.head());
    cluster = new FakeCluster("cluster-b", rig.random);
    cluster.entryGapMs = 100;
    while (cluster.head() < 60) {
      cluster.write(FakeCluster.Op.put("new", 1));
    }
    try (Database database = new Database(rig.dialect())) {
      database.adopt("cluster-b", 0, FakeCluster.START_MS + 5500);
    }
    run();
    repair(old);
    Archive foreign =
        ArchiveOfPage.write(
            archives.resolve("c"), "cluster-c", cluster.changePage(0, cluster.head()));

    try (Database database = new Database(rig.dialect())) {
      Served served = new Served(Long.MAX_VALUE, FakeCluster.START_MS + 4500);
      new PeriodRepair(database, served).run(foreign, _ -> {});
      assertThat(incomplete()).containsExactly("3", "4", "5");
      new PeriodRepair(database, served).run(old, _ -> {});
      assertThat(database.auditPeriods()).isEmpty();
    }

    assertThat(rig.query("SELECT period, byte_ms, complete FROM usage_periods WHERE period > 2"))
        .containsExactly("3|1000000|1", "4|1000000|1", "5|1000|0");
  }

  @Test
  void theOldArchiveCompletesNothingAfterTheCallersLeft() throws Exception {
    Archive old = adoptAnEmptyCluster();

    repairServedUntil(4500, old);

    assertThat(incomplete()).containsExactly("5", "6", "7", "8", "9");
  }

  /** The old cluster runs until 6.5 s. Callers may have moved at any time, to any cluster. */
  @Test
  void norAnythingUnlessTheOperatorSaysWhenTheyLeft() throws Exception {
    rig.stopCheckingPeriods();
    missEntries(0);
    cluster.writeRandom(30);
    Archive old = archiveUpTo(cluster.head());
    cluster = new FakeCluster("cluster-b", rig.random);
    cluster.clockMs = FakeCluster.START_MS + 4500;
    cluster.writeRandom(30);
    cluster.compact();
    cluster.writeRandom(20);
    try (Database database = new Database(rig.dialect())) {
      Adoption.adopt(database, "cluster-a", new SourceReader(cluster));
    }
    run();

    assertThat(repair(old))
        .anyMatch(result -> String.valueOf(result.problem()).contains("--served-until"));

    assertThat(incomplete()).startsWith("3", "4", "5", "6");
  }

  @Test
  void ofTwoLogsWithTheSameIdsOnlyTheAdoptedOneFillsALaterGap() throws Exception {
    rig.stopCheckingPeriods();
    missEntries(0);
    FakeCluster left = cluster;
    cluster = new FakeCluster(left.clusterId(), rig.random);
    cluster.clockMs = left.clockMs;
    try (Database database = new Database(rig.dialect())) {
      database.adopt(left.clusterId(), 0, cluster.clockMs);
    }
    cluster.writeRandom(20);
    run();
    cluster.writeRandom(30);
    cluster.compact();
    run();
    cluster.writeRandom(20);
    run();
    left.writeRandom(100);
    List<String> before = incomplete();

    repair(
        ArchiveOfPage.write(
            archives.resolve("a"), left.clusterId(), left.changePage(0, left.head())));
    assertThat(incomplete()).hasSizeGreaterThan(3).isEqualTo(before);

    repair(
        ArchiveOfPage.write(
            archives.resolve("b"), left.clusterId(), cluster.changePage(0, cluster.head())));
    assertThat(incomplete()).containsExactly("3");
  }

  @Test
  void theOldArchiveStillCompletesItsPeriodsAfterTheNewOneHasCompletedLaterOnes() throws Exception {
    rig.stopCheckingPeriods();
    missEntries(0);
    cluster.writeRandom(30);
    Archive old = archiveUpTo(cluster.head());
    cluster = new FakeCluster("cluster-b", rig.random);
    cluster.clockMs = FakeCluster.START_MS + 8500;
    cluster.writeRandom(40);
    ChangePage newLog = cluster.changePage(0, cluster.head());
    cluster.compact();
    try (Database database = new Database(rig.dialect())) {
      database.adopt("cluster-b", 0, Long.MAX_VALUE);
    }
    run();
    cluster.writeRandom(20);
    run();

    Archive fresh = ArchiveOfPage.write(archives.resolve("b"), "cluster-b", newLog);
    repair(fresh);
    assertThat(incomplete()).as("from before the adoption").contains("10");
    try (Database database = new Database(rig.dialect())) {
      new PeriodRepair(database, FakeCluster.START_MS + 8500).run(fresh, _ -> {});
    }
    assertThat(incomplete()).contains("3", "4", "5", "6").doesNotContain("10");
    repairServedUntil(8500, old);

    assertThat(incomplete()).doesNotContain("3", "4", "5", "6");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"DELETE FROM ledgerview_adoptions", "UPDATE ledgerview_adoptions SET at_ms = 1"})
  void theOldArchiveCompletesNothingThatIsNotKnownToPrecedeTheAdoption(String change)
      throws Exception {
    Archive old = adoptAnEmptyCluster();
    Engine.executeAsMirror(rig.url, change);

    repairServedUntil(8500, old);

    assertThat(incomplete()).containsExactly("3", "4", "5", "6", "7", "8", "9");
  }

  @Test
  void theFirstPeriodOfAnEarlierFormatMayHideAnAdoption() throws Exception {
    // An earlier format has no owners, which the rig would miss.
    rig.stopCheckingPeriods();
    missEntries(3);
    Engine.execute(rig.url, "UPDATE ledgerview_meta SET format = 3");

    repair(archiveUpTo(cluster.head()));

    assertThat(incomplete()).containsExactly("1");
  }

  @ParameterizedTest
  @CsvSource({
    "DELETE FROM ledgerview_period_rows, true",
    "UPDATE ledgerview_period_rows SET byte_ms = 1, true",
    "UPDATE ledgerview_periods SET missing_ms = 1, true",
    "UPDATE ledgerview_periods SET end_ms = end_ms - 64, false"
  })
  void aDamagedPeriodGetsBackOnlyWhatItWasClosedWith(String damage, boolean isRepaired)
      throws Exception {
    rig.stopCheckingPeriods();
    missEntries(0);
    cluster.writeRandom(20);
    run();
    String all = "SELECT * FROM usage_periods ORDER BY period, bucket, storage_class";
    List<String> sound = rig.query(all);
    Engine.execute(rig.url, damage + " WHERE period = 2");
    try (Database database = new Database(rig.dialect())) {
      assertThat(database.auditPeriods()).hasSize(1);
    }

    repair(archiveUpTo(cluster.head()));

    assertThat(rig.query(all).equals(sound)).isEqualTo(isRepaired);
    assertThat(incomplete()).isEqualTo(isRepaired ? List.of() : List.of("2"));
  }

  /** Returns the old cluster's archive, which has entries that the mirror has not read. */
  private Archive adoptAnEmptyCluster() throws Exception {
    rig.stopCheckingPeriods();
    missEntries(0);
    cluster.writeRandom(30);
    Archive old = archiveUpTo(cluster.head());
    cluster = new FakeCluster("cluster-b", rig.random);
    cluster.clockMs = FakeCluster.START_MS + 8500;
    cluster.writeRandom(20);
    try (Database database = new Database(rig.dialect())) {
      database.adopt("cluster-b", 0, FakeCluster.START_MS + 8500);
    }
    run();
    assertThat(incomplete()).containsExactly("3", "4", "5", "6", "7", "8", "9");
    return old;
  }

  /** The mirror misses so many entries, and then reads twenty. */
  private void missEntries(int entries) throws Exception {
    cluster.writeRandom(entries);
    cluster.compact();
    run();
    cluster.writeRandom(20);
    run();
    rig.step();
  }

  private void run() {
    try (MirrorProcess mirror = new MirrorProcess(rig.url, cluster, List.of(new BucketUsage()))) {
      rig.pollUnchecked(200, mirror.withMeter(new PeriodLength(1000), null));
    }
  }

  private Archive archiveUpTo(long index) throws IOException {
    return ArchiveOfPage.write(archives, cluster.clusterId(), cluster.changePage(0, index));
  }

  private List<PeriodRepair.Result> repair(Archive archive) throws IOException {
    List<PeriodRepair.Result> results = new ArrayList<>();
    try (Database database = new Database(rig.dialect())) {
      new PeriodRepair(database).run(archive, results::add);
    }
    return results;
  }

  private void repairServedUntil(long afterMs, Archive old) throws IOException {
    try (Database database = new Database(rig.dialect())) {
      new PeriodRepair(database, new Served(Long.MAX_VALUE, FakeCluster.START_MS + afterMs))
          .run(old, _ -> {});
    }
  }

  private void assertExactPeriodsVerify(Archive archive) throws IOException {
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(rig.dialect());
        PeriodVerifier verifier = new PeriodVerifier(archive)) {
      for (StoredPeriod stored : snapshot.periods().between(0, archive.end().timeMs())) {
        assertThat(verifier.verify(stored, snapshot.periods().rows(stored.period())).agrees())
            .as("%s", stored)
            .isEqualTo(stored.isExact());
      }
    }
  }

  private List<String> incomplete() throws Exception {
    return rig.query("SELECT period FROM billing_periods WHERE complete = 0").stream()
        .sorted(Comparator.comparingInt(Integer::parseInt))
        .toList();
  }
}
