package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.time.YearMonth;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.ledgerview.FakeCluster.Op;
import quarry.meta.ledgerview.audit.Bill;
import quarry.meta.ledgerview.audit.MonthCoverage;
import quarry.meta.ledgerview.billing.ClosedPeriod;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.views.Checksum;
import quarry.meta.ledgerview.view.BucketUsage;

/** Any flipped bit changes a checksum, also in a database that format 4 left. */
class ChecksumTest extends OnEachEngine {
  private static final String FLIP = " SET %1$s = %1$s + " + (1L << 62);

  @Test
  void everyBitOfTheIndexAndOfEachAmountCounts() {
    for (long seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      String key = "bucket-" + random.nextInt();
      long index = random.nextLong();
      long objects = random.nextLong();
      BigInteger bytes = new BigInteger(random.nextInt(128), random);
      long sound = sumOf(index, key, objects, bytes);
      for (int bit = 0; bit < 128; bit++) {
        assertThat(
                List.of(
                    sumOf(index ^ (1L << (bit % 64)), key, objects, bytes),
                    sumOf(index, key, objects ^ (1L << (bit % 64)), bytes),
                    sumOf(index, key, objects, bytes.flipBit(bit))))
            .as("seed %d, bit %d", seed, bit)
            .doesNotContain(sound);
      }
    }
  }

  @Test
  void formatFourIsVerifiedAndThenCoversEveryBit() throws Exception {
    measureInFormatFour();
    List<String> periods = rig.query("SELECT * FROM usage_periods");

    assertThat(upgrade()).isEmpty();

    assertThat(rig.query("SELECT * FROM usage_periods")).isEqualTo(periods);
    assertThat(rig.query("SELECT generation, bytes FROM ledgerview_rows_bucket_usage"))
        .containsExactly("1|7");
    assertThat(bill().lines()).hasSize(1);
    readUsage();
    Engine.execute(
        rig.url,
        "UPDATE ledgerview_period_rows" + FLIP.formatted("byte_ms"),
        "UPDATE ledgerview_rows_bucket_usage" + FLIP.formatted("bytes"));
    assertThatThrownBy(this::bill).hasMessageContaining("checksum");
    assertThatThrownBy(this::readUsage).hasMessageContaining("checksum");
  }

  @Test
  void damageFromBeforeTheUpgradeGetsNoNewChecksum() throws Exception {
    measureInFormatFour();
    Engine.execute(
        rig.url,
        "UPDATE ledgerview_period_rows SET byte_ms = byte_ms + 1 WHERE period = 1",
        "UPDATE ledgerview_period_rows SET byte_ms = byte_ms - 9223372036854775807 - 1"
            + " WHERE period = 2",
        "UPDATE ledgerview_rows_bucket_usage" + FLIP.formatted("bytes"));

    assertThat(upgrade()).extracting(ClosedPeriod::number).containsExactly(2L, 1L);

    assertThatThrownBy(this::bill).hasMessageContaining("checksum");
    assertThat(rig.query("SELECT bytes FROM bucket_usage")).containsExactly("7");
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/ledgerview-misjudges-damage.md",
      withExceptions = AssertionError.class)
  void norDoesAHighBitOfAPeriod() throws Exception {
    measureInFormatFour();
    Engine.execute(rig.url, "UPDATE ledgerview_period_rows" + FLIP.formatted("byte_ms"));

    assertThat(upgrade()).isNotEmpty();
  }

  @Test
  void aMirrorOfFormatFourThatHasYetToStopSpoilsNoChecksum() throws Exception {
    stopInFormatFour();
    long index = cluster.head();
    run();

    // That mirror reads the format once a second, and until then only the index holds it back.
    cluster.write(Op.put("a", 7));
    Checksum change = new Checksum(1);
    change.add(new ViewRow(List.of("logs", "STANDARD"), List.of(0L, 2L)));
    Engine.execute(
        rig.url,
        """
        UPDATE ledgerview_generations
        SET applied_index = applied_index + 1, log_hash = 0, checksum = (checksum + %d) %% %d
        WHERE view_name = 'bucket_usage' AND applied_index = %d
        """
            .formatted(change.outdatedValue(), Checksum.BASE, index),
        "UPDATE ledgerview_rows_bucket_usage SET bytes = 7");
    readUsage();

    cluster.write(Op.put("a", 9));
    run();
    assertThat(rig.query("SELECT generation, bytes FROM ledgerview_rows_bucket_usage"))
        .containsExactly("1|9");
    Engine.execute(rig.url, "UPDATE ledgerview_rows_bucket_usage" + FLIP.formatted("bytes"));
    assertThatThrownBy(this::readUsage).hasMessageContaining("checksum");
  }

  private void measureInFormatFour() throws Exception {
    stopInFormatFour();
    cluster.write(Op.put("a", 7));
  }

  private void stopInFormatFour() throws Exception {
    rig.stopCheckingPeriods();
    cluster.entryGapMs = 1000;
    for (int i = 0; i < 4; i++) {
      cluster.write(Op.put("a", 5));
    }
    run();
    Checksum usage = new Checksum(cluster.head());
    usage.add(new ViewRow(List.of("logs", "STANDARD"), List.of(1L, 5L)));
    Engine.execute(
        rig.url,
        "UPDATE ledgerview_meta SET format = 4",
        "ALTER TABLE ledgerview_meter DROP COLUMN checked_periods",
        "UPDATE ledgerview_generations SET checksum = %d WHERE view_name = 'bucket_usage'"
            .formatted(usage.outdatedValue()));
    for (long period = 1; period <= 3; period++) {
      long endMs = FakeCluster.START_MS + period * 1000;
      Checksum sum = new Checksum(period);
      sum.add(new ViewRow(List.of(true), List.of(endMs - 1000, endMs, period, 0L)));
      sum.add(new ViewRow(List.of("logs", "STANDARD"), List.of(1L, 5000L)));
      Engine.execute(
          rig.url,
          "UPDATE ledgerview_periods SET checksum = %1$d, marks_checksum = %1$d WHERE period = %2$d"
              .formatted(sum.outdatedValue(), period));
    }
    assertThat(bill().byteMs()).isEqualTo(15_000);
    readUsage();
    cluster.clockMs -= 500;
  }

  private List<ClosedPeriod> upgrade() {
    run();
    try (Database database = new Database(rig.dialect())) {
      return database.auditPeriods();
    }
  }

  private void run() {
    try (MirrorProcess mirror = new MirrorProcess(rig.url, cluster, List.of(new BucketUsage()))) {
      rig.pollUnchecked(200, mirror.withMeter(new PeriodLength(1000), null));
      assertThat(mirror.failures).isEmpty();
    }
  }

  private Bill bill() {
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(rig.dialect())) {
      return Bill.read(snapshot, MonthCoverage.read(snapshot, YearMonth.of(2027, 1)));
    }
  }

  private void readUsage() {
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(rig.dialect())) {
      var rows = snapshot.rows(new BucketUsage().table());
      assertThat(rows.next()).isNotNull();
      assertThat(rows.next()).isNull();
    }
  }

  private static long sumOf(long index, String key, long objects, BigInteger bytes) {
    Checksum sum = new Checksum(index);
    sum.add(new ViewRow(List.of(key), List.of(objects, ViewRow.narrow(bytes))));
    return sum.value();
  }
}
