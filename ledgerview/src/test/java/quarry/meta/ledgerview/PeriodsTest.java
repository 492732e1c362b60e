package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.FakeCluster.Op;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.host.Adoption;
import quarry.meta.ledgerview.mirror.WrongDatabaseException;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.view.BucketUsage;

/** Stories of billing periods, with sums that can be worked out by hand. Times are in seconds. */
class PeriodsTest extends OnEachEngine {
  private static final PeriodLength TEN = new PeriodLength(10_000);
  private static final String ROWS =
      "SELECT (start_ms - %d) / 1000, bucket, storage_class, byte_ms, complete FROM %%s"
          .formatted(FakeCluster.START_MS);
  private static final String CLOSED = ROWS.formatted("usage_periods");

  @Test
  void anObjectCountsForAsLongAsItIsHeldAndAnIdleLogClosesPeriods() throws Exception {
    at(2, Op.put("a", 7), new Op("zoo", "empty", 0, ""));
    at(4, new Op("brief", "k", 1L << 40, ""));
    at(5, new Op("brief", "k", -1, ""), new Op("never", "k", 9, ""), new Op("never", "k", -1, ""));
    at(10, new Op("zoo", "empty", -1, ""));
    at(13, new Op("logs", "a", 7, "GLACIER"));
    at(15, new Op("logs", "a", -1, ""), new Op("logs", "renamed", 7, "GLACIER"));
    at(39);
    rig.settlePeriods(meter(TEN, null));

    assertThat(rig.query(CLOSED))
        .containsExactly(
            "0|brief|STANDARD|1099511627776000|1",
            "0|logs|STANDARD|56000|1",
            "0|zoo|STANDARD|0|1",
            "10|logs|GLACIER|49000|1",
            "10|logs|STANDARD|21000|1",
            "20|logs|GLACIER|70000|1");
    assertThat(rig.query("SELECT period, first_index, last_index FROM billing_periods"))
        .containsExactly("1|1|3", "2|4|6", "3|7|6");
  }

  @Test
  void aSecondMirrorTakesOverFromOneThatPausedWhileClosingAndNothingIsDoubled() throws Exception {
    at(0, IntStream.range(0, 30).mapToObj(i -> new Op("b" + i, "k", 1, "")).toArray(Op[]::new));
    MirrorProcess paused = rig.start(List.of()).withMeter(TEN, null);
    rig.settlePeriods(paused);
    at(10);
    while (rig.query("SELECT 1 FROM ledgerview_period_rows").isEmpty()) {
      rig.step(paused);
    }
    assertThat(rig.query(CLOSED)).isEmpty();

    // The rows that the first has staged are of a period that the second does not have.
    cluster.otherLengthMs = 10_000;
    MirrorProcess second = meter(new PeriodLength(5000), null);
    List<String> writes = rig.query("SELECT writes FROM ledgerview_meter");
    while (rig.query("SELECT writes FROM ledgerview_meter").equals(writes)) {
      rig.step(second);
    }
    rig.settlePeriods(paused, second);

    assertThat(paused.fenced).isOne();
    assertThat(paused.failures).isEmpty();
    assertThat(
            rig.query("SELECT period, count(*), sum(byte_ms) FROM usage_periods GROUP BY period"))
        .containsExactly("1|30|150000", "2|30|150000");
  }

  @Test
  void sumsStayExactPastSixtyFourBits() throws Exception {
    at(0, Op.put("a", Long.MAX_VALUE), Op.put("b", Long.MAX_VALUE));
    at(10);
    rig.settlePeriods(meter(TEN, null));

    assertThat(rig.query(CLOSED)).containsExactly("0|logs|STANDARD|184467440737095516140000|1");
  }

  @Test
  void withoutAnArchiveTheTouchedPeriodsCountOnlyWhatWasSeen() throws Exception {
    fallBehind();
    MirrorProcess mirror = resume(null);

    assertThat(rig.query(CLOSED))
        .containsExactly(
            "0|logs|STANDARD|10000|1",
            "10|logs|STANDARD|2000|0",
            "20|logs|STANDARD|0|0",
            "30|logs|STANDARD|0|0",
            "40|logs|STANDARD|15000|0",
            "50|logs|STANDARD|30000|1");
    assertThat(rig.query("SELECT period, missing_ms FROM billing_periods WHERE complete = 0"))
        .containsExactly("2|8000", "3|10000", "4|10000", "5|5000");
    assertThat(mirror.warnings).singleElement().asString().contains("incomplete");
  }

  @Test
  void anArchiveSuppliesWhatHasLeftTheLog() throws Exception {
    fallBehind();
    FakeArchive archive = new FakeArchive(cluster);
    archive.endIndex = cluster.head();
    MirrorProcess mirror = resume(archive);

    assertThat(rig.query("SELECT period FROM billing_periods WHERE complete = 1")).hasSize(6);
    assertThat(mirror.warnings).isEmpty();
  }

  @Test
  void onlyTheArchivesOwnGapIsLost() throws Exception {
    fallBehind();
    FakeArchive archive = new FakeArchive(cluster);
    archive.gapFrom = 2;
    archive.gapTo = 3;
    resume(archive);

    assertThat(rig.query("SELECT period, missing_ms FROM billing_periods WHERE complete = 0"))
        .containsExactly("2|8000", "3|5000");
  }

  @Test
  void anArchiveThatEndsTooEarlyIsGivenUp() throws Exception {
    fallBehind();
    FakeArchive archive = new FakeArchive(cluster);
    archive.endIndex = 4;
    resume(archive);

    assertThat(rig.query("SELECT period FROM billing_periods WHERE complete = 0"))
        .containsExactly("3", "4", "5");
  }

  @Test
  void anArchiveThatCannotBeReadIsWaitedFor() throws Exception {
    fallBehind();
    FakeArchive archive = new FakeArchive(cluster);
    archive.unreadable = true;
    MirrorProcess mirror = meter(TEN, archive);
    rig.pollUnchecked(600, mirror);
    assertThat(rig.query("SELECT applied_index, problem FROM ledgerview_meter"))
        .containsExactly("2|java.io.IOException: the archive's disk is gone");

    archive.unreadable = false;
    rig.settlePeriods(mirror);
    assertThat(rig.query("SELECT DISTINCT complete FROM usage_periods")).containsExactly("1");
  }

  @Test
  void aNewLengthEndsTheOpenPeriodAtItsNextMultipleAndIsKept() throws Exception {
    cluster.otherLengthMs = 10_000;
    at(0, Op.put("a", 1));
    at(13);
    rig.settlePeriods(meter(TEN, null));
    at(21);
    rig.settlePeriods(meter(new PeriodLength(4000), null));
    at(24);
    rig.settlePeriods(meter(null, null));

    assertThat(rig.query("SELECT period, end_ms - start_ms, byte_ms FROM usage_periods"))
        .containsExactly("1|10000|10000", "2|6000|6000", "3|4000|4000", "4|4000|4000");
  }

  /** A jump that the step back may have undone puts the period before it in doubt. */
  @Test
  void aStepBackAfterAJumpCountsNoTimeTwice() throws Exception {
    rig.stopCheckingPeriods();
    at(0, Op.put("a", 1));
    at(18);
    at(12, Op.put("a", 2));
    at(30);
    rig.settlePeriods(meter(TEN, null));

    assertThat(rig.query(CLOSED))
        .containsExactly(
            "0|logs|STANDARD|10000|0", "10|logs|STANDARD|12000|0", "20|logs|STANDARD|20000|1");
  }

  @Test
  void aStepBackInsideTheOpenPeriodCountsNoTimeTwice() throws Exception {
    rig.stopCheckingPeriods();
    at(0, Op.put("a", 1));
    at(5);
    at(10);
    at(18);
    at(12, Op.put("a", 2));
    at(30);
    MirrorProcess mirror = meter(TEN, null);
    rig.settlePeriods(mirror);

    assertThat(rig.query(CLOSED))
        .containsExactly(
            "0|logs|STANDARD|10000|1", "10|logs|STANDARD|12000|0", "20|logs|STANDARD|20000|1");
    assertThat(mirror.warnings).singleElement().asString().contains("set back");
  }

  @Test
  void timeThatPassesAgainAfterAResetIsMeasuredBesideTheClosedPeriods() throws Exception {
    rig.stopCheckingPeriods();
    at(0, Op.put("a", 1));
    at(5);
    at(10);
    at(15);
    at(45);
    MirrorProcess mirror = meter(TEN, null);
    rig.settlePeriods(mirror);
    String amounts =
        "SELECT period, start_ms, end_ms, bucket, storage_class, byte_ms, missing_ms, first_index,"
            + " last_index, cluster_id FROM usage_periods";
    List<String> closed = rig.query(amounts);
    at(24, Op.put("a", 2));
    at(50);
    rig.settlePeriods(mirror);

    assertThat(rig.query(amounts)).containsAll(closed).hasSize(5);
    assertThat(rig.query("SELECT period FROM usage_periods WHERE complete = 0"))
        .containsExactly("2", "3", "4");
    assertThat(rig.query(CLOSED)).endsWith("40|logs|STANDARD|20000|1");
    assertThat(rig.query(ROWS.formatted("repeated_usage_periods")))
        .containsExactly("20|logs|STANDARD|12000|0", "30|logs|STANDARD|20000|1");
    assertThat(rig.query("SELECT period FROM billing_periods WHERE closed_early = 1"))
        .containsExactly("2", "3", "4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM ledgerview_meter_pages",
        "UPDATE ledgerview_meter SET time_ms = time_ms + 1",
        "UPDATE ledgerview_meter SET applied_index = 99999",
        "DELETE FROM ledgerview_meter"
      })
  void aDamagedMeterCostsOnlyTheOpenPeriod(String edit) throws Exception {
    at(0, Op.put("a", 1));
    at(12);
    rig.settlePeriods(meter(TEN, null));
    cluster.compact();
    rig.stopCheckingPeriods();
    rig.restored = true;
    Engine.execute(rig.url, edit);
    MirrorProcess mirror = meter(TEN, null);
    rig.pollUnchecked(40, mirror);
    at(16);
    at(30);
    rig.settlePeriods(mirror);

    assertThat(rig.query(CLOSED))
        .containsExactly(
            "0|logs|STANDARD|10000|1", "10|logs|STANDARD|4000|0", "20|logs|STANDARD|10000|1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cluster-a", "cluster-b"})
  void aRestoredClusterTakesOverTheDatabaseWithItsClosedPeriods(String id) throws Exception {
    cluster.historyId = 7;
    at(0, Op.put("a", 1));
    at(11);
    at(12);
    MirrorProcess old = rig.start().withMeter(TEN, null);
    rig.settlePeriods(old);
    rig.settle(old);
    rig.stopConcurrentReader();
    FakeCluster restored = new FakeCluster(id, rig.random);
    restored.historyId = 8;
    restored.clockMs = FakeCluster.START_MS;
    restored.write(Op.put("a", 5));
    // Its log begins 12 s behind the meter, and its clock is then near enough for an adoption.
    restored.clockMs = FakeCluster.START_MS + 8000;
    restored.write();
    try (Database database = new Database(rig.dialect());
        MirrorProcess mirror = new MirrorProcess(rig.url, restored, Rig.VIEWS)) {
      assertThat(Adoption.adopt(database, "cluster-a", new SourceReader(cluster))).isFalse();
      assertThatThrownBy(() -> Adoption.adopt(database, "typo", new SourceReader(restored)))
          .hasMessageContaining("mirrors cluster cluster-a");
      assertThat(Adoption.adopt(database, "cluster-a", new SourceReader(restored))).isTrue();
      assertThat(Adoption.adopt(database, "cluster-a", new SourceReader(restored))).isFalse();
      assertThatThrownBy(() -> rig.pollUnchecked(60, old))
          .isInstanceOf(WrongDatabaseException.class);
      rig.pollUnchecked(60, mirror.withMeter(null, null));
      for (int second : new int[] {26, 40}) {
        restored.clockMs = FakeCluster.START_MS + second * 1000L;
        restored.write();
      }
      rig.pollUnchecked(60, mirror);
    }

    assertThat(rig.query("SELECT period, byte_ms, complete, cluster_id FROM usage_periods"))
        .containsExactly(
            "1|10000|1|cluster-a", "2|2000|0|" + id, "3|20000|0|" + id, "4|50000|1|" + id);
    assertThat(rig.query("SELECT bucket, bytes FROM bucket_usage")).containsExactly("logs|5");
    assertThat(rig.query("SELECT key, size FROM objects")).containsExactly("a|5");
  }

  /** The meter stops at 12 s and index 2. The log then loses everything up to 32 s and index 5. */
  private void fallBehind() throws Exception {
    at(0, Op.put("a", 1));
    at(12);
    rig.settlePeriods(meter(TEN, null));
    at(14, Op.put("a", 2));
    at(25, Op.put("a", 1000));
    at(32, Op.put("a", 3));
    cluster.compact();
  }

  private MirrorProcess resume(@Nullable FakeArchive archive) throws Exception {
    MirrorProcess mirror = meter(TEN, archive);
    rig.pollUnchecked(300, mirror);
    at(45);
    at(60);
    rig.settlePeriods(mirror);
    return mirror;
  }

  private MirrorProcess meter(@Nullable PeriodLength length, @Nullable FakeArchive archive) {
    return rig.start(List.of(new BucketUsage())).withMeter(length, archive);
  }

  private void at(int second, Op... ops) {
    cluster.clockMs = FakeCluster.START_MS + second * 1000L;
    cluster.write(ops);
  }
}
