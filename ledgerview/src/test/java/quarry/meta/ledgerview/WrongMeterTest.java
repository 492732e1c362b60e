package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.YearMonth;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.ledgerview.FakeCluster.Op;
import quarry.meta.ledgerview.audit.Bill;
import quarry.meta.ledgerview.audit.MonthCoverage;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.ledgerview.view.SizeHistogram;
import quarry.meta.ledgerview.view.View;

/** A mirror of an earlier release has misread entries, and left sound checksums. */
@Tag("slow")
class WrongMeterTest extends OnEachEngine {
  private static final String PERIODS = "SELECT period, complete FROM billing_periods";

  private List<View> views = List.of(new BucketUsage());

  @BeforeEach
  void measureTwoSoundPeriods() throws Exception {
    rig.stopCheckingPeriods();
    rig.restored = true;
    cluster.entryGapMs = 500;
    cluster.write(Op.put("a", 1), new Op("b", "k", 1, ""), new Op("zoo", "k", 1, ""));
    cluster.write(new Op("gone", "k", 1, ""));
    run(0);
    cluster.entryGapMs = 0;
    cluster.clockMs += 1000;
    cluster.write();
    run(0);
    run(3);
    cluster.entryGapMs = 500;
    cluster.clockMs += 500;
  }

  @ParameterizedTest
  @ValueSource(strings = {"zoo", "new", "gone"})
  void aMissedChangeIsFoundAndSpoilsOnlyThePeriodsSinceTheLastCheck(String bucket)
      throws Exception {
    cluster.hiddenBucket = bucket;
    cluster.write(new Op(bucket, "k", bucket.equals("gone") ? -1 : 1000, ""));
    run(3);
    cluster.hiddenBucket = "";
    List<String> amounts = rig.query("SELECT * FROM ledgerview_period_rows WHERE period <= 4");
    long checked =
        Long.parseLong(rig.query("SELECT checked_periods FROM ledgerview_meter").getFirst());
    assertThat(checked).isPositive();

    List<String> warnings = run(12);

    assertThat(warnings).anyMatch(warning -> warning.contains("for the bucket " + bucket));
    assertThat(rig.query(PERIODS)).contains("1|1", "3|0", "4|0", "10|1");
    assertThat(rig.query("SELECT * FROM ledgerview_period_rows WHERE period <= 4"))
        .isEqualTo(amounts);
    long held = Map.of("zoo", 1003L, "new", 1004L, "gone", 3L).getOrDefault(bucket, 0L);
    assertThat(rig.query("SELECT sum(bytes) FROM bucket_usage")).containsExactly("" + held);
    assertThat(rig.query("SELECT sum(byte_ms) FROM usage_periods WHERE period = 10"))
        .containsExactly("" + 1000 * held);
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(rig.dialect())) {
      MonthCoverage january = MonthCoverage.read(snapshot, YearMonth.of(2027, 1));
      assertThat(Bill.read(snapshot, january).coverage().flaws()).isNotEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void soIsAMissedOwner(int format) throws Exception {
    cluster.hidesUpdates = true;
    cluster.write(Map.of("logs", "acme"));
    run(3);
    cluster.hidesUpdates = false;
    Engine.execute(rig.url, "UPDATE ledgerview_meta SET format = " + format);

    run(12);

    assertThat(rig.query(PERIODS)).contains("3|0", "4|0", "10|1");
    assertThat(rig.query("SELECT period FROM billing_periods WHERE complete = 1 AND period > 2"))
        .containsExactlyInAnyOrderElementsOf(
            rig.query(
                "SELECT period FROM owner_usage_periods WHERE complete = 1 AND owner = 'acme' AND"
                    + " CAST(byte_ms AS bigint) = 1000"));
    assertThat(rig.query("SELECT owner, byte_ms FROM owner_usage_periods WHERE period = 10"))
        .containsExactly("acme|1000");
  }

  @ParameterizedTest
  @CsvSource({"3, 0", "4, 1"})
  void aGapSpoilsEarlierPeriodsOnlyIfTheirMirrorMayHaveSkippedSomething(int format, int complete)
      throws Exception {
    Engine.execute(rig.url, "UPDATE ledgerview_meta SET format = " + format);
    cluster.writeRandom(4);
    cluster.compact();

    try (MirrorProcess mirror = new MirrorProcess(rig.url, cluster, List.of(new BucketUsage()))) {
      rig.pollUnchecked(300, mirror.withMeter(new PeriodLength(1000), null));
      cluster.writeRandom(10);
      rig.pollUnchecked(100, mirror);
    }

    assertThat(rig.query(PERIODS)).contains("1|" + complete, "2|" + complete, "8|1");
  }

  @Test
  void otherTotalsThatMissedTheSameChangeAreRebuiltToo() throws Exception {
    views = List.of(new BucketUsage(), new SizeHistogram());
    run(0);
    cluster.hiddenBucket = "zoo";
    cluster.write(new Op("zoo", "k", 1000, ""));
    run(3);
    cluster.hiddenBucket = "";
    assertThat(rig.query("SELECT sum(bytes) FROM size_histogram")).containsExactly("4");

    run(6);

    assertThat(rig.query("SELECT sum(bytes) FROM size_histogram")).containsExactly("1003");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/old-mirror-leaves-a-wrong-meter.md",
      withExceptions = AssertionError.class)
  void aMissedChangeThatWasUndoneSpoilsItsPeriodsToo() throws Exception {
    cluster.hiddenBucket = "zoo";
    cluster.write(new Op("zoo", "part", 1000, ""));
    run(3);
    cluster.write(new Op("zoo", "part", -1, ""));
    run(0);
    cluster.hiddenBucket = "";
    Engine.execute(rig.url, "UPDATE ledgerview_meta SET format = 4");

    run(3);

    assertThat(rig.query(PERIODS)).contains("4|0");
  }

  @Test
  void aSoundMeterIsLeftAlone() throws Exception {
    assertThat(run(12)).isEmpty();
    assertThat(rig.query(PERIODS)).allMatch(period -> period.endsWith("|1"));
  }

  /** Runs a mirror while so many entries are logged, and returns its warnings. */
  private List<String> run(int entries) {
    try (MirrorProcess mirror = new MirrorProcess(rig.url, cluster, views)) {
      rig.pollUnchecked(80, mirror.withMeter(new PeriodLength(1000), null));
      for (int entry = 0; entry < entries; entry++) {
        cluster.write();
        rig.pollUnchecked(30, mirror);
      }
      assertThat(mirror.failures).isEmpty();
      return mirror.warnings;
    }
  }
}
