package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.time.YearMonth;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.archive.Archive;
import quarry.meta.archive.ArchiveOfPage;
import quarry.meta.ledgerview.FakeCluster.Op;
import quarry.meta.ledgerview.audit.Bill;
import quarry.meta.ledgerview.audit.MonthCoverage;
import quarry.meta.ledgerview.audit.PeriodRepair;
import quarry.meta.ledgerview.audit.PeriodVerifier;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.periods.StoredPeriod;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.protocol.wire.BucketConfig;
import quarry.meta.protocol.wire.ChangePage;

/** The rig also checks each owner's part of every period against the writes. */
class OwnerBillTest extends OnEachEngine {
  private static final long HOUR_MS = 3_600_000;
  private static final YearMonth JANUARY = YearMonth.of(2027, 1);

  @TempDir Path archives;

  @Test
  void aBucketIsSplitAtTheMomentThatItsOwnerChanges() throws Exception {
    atHour(0, Map.of(), Op.put("k", 1), new Op("zoo", "k", 1, ""));
    atHour(5, Map.of("logs", "=acme"));
    atHour(30, Map.of("logs", "beta"), Op.put("k", 10));
    atHour(31, Map.of("logs", "=acme"));
    atHour(33, Map.of("logs", ""), Op.delete("k"));
    atHour(31 * 24, Map.of());
    settle();

    assertThat(bill().lines())
        .containsExactly(
            line("", "logs", 5),
            line("", "zoo", 31 * 24),
            line("=acme", "logs", 25 + 2 * 10),
            line("beta", "logs", 10));
    assertThat(bill().toCsv())
        .startsWith("month,owner,bucket,storage_class,gb_months,byte_ms,complete\r\n")
        .contains("2027-01,\"'=acme\",\"logs\",\"STANDARD\",0.000000000,162000000,1\r\n");
  }

  @Test
  void anOwnerThatChangedInAGapIsBilledAfterItAndForAllOfItOnceItIsRepaired() throws Exception {
    atHour(0, Map.of("logs", "first"), Op.put("k", 1));
    atHour(25, Map.of());
    settle();
    atHour(30, Map.of("logs", "second"));
    atHour(50, Map.of("logs", "third"));
    cluster.compact();
    atHour(60, Map.of());
    atHour(70, Map.of("logs", "fourth"));
    atHour(31 * 24, Map.of());
    settle();

    assertThat(bill().isComplete()).isFalse();
    assertThat(bill().lines())
        .containsExactly(
            line("first", "logs", 25),
            line("fourth", "logs", 31 * 24 - 70),
            line("third", "logs", 10));

    try (Database database = new Database(rig.dialect())) {
      new PeriodRepair(database).run(archiveOf(cluster.changePage(0, cluster.head())), _ -> {});
    }

    assertThat(bill().isComplete()).isTrue();
    assertThat(bill().lines())
        .containsExactly(
            line("first", "logs", 30),
            line("fourth", "logs", 31 * 24 - 70),
            line("second", "logs", 20),
            line("third", "logs", 20));
  }

  @Test
  void aMirrorThatFollowsOneOfFormatThreeFindsTheOwners() throws Exception {
    rig.stopCheckingPeriods();
    cluster.hidesUpdates = true;
    atHour(0, Map.of("logs", "first"), Op.put("k", 1));
    atHour(24, Map.of());
    settle();
    Engine.execute(rig.url, "UPDATE ledgerview_meta SET format = 3");
    cluster.hidesUpdates = false;
    atHour(30, Map.of("logs", "second"));
    atHour(48, Map.of());
    settle();

    assertThat(bill().lines())
        .containsExactly(
            line("", "logs", 24), line("first", "logs", 6), line("second", "logs", 18));
  }

  @Test
  void anArchiveThatLeftOutAnUpdateProvesNoBill() throws Exception {
    atHour(1, Map.of(), Op.put("k", 1));
    atHour(2, Map.of("logs", "first"), Op.put("k", 2));
    atHour(24, Map.of());
    settle();
    cluster.hidesUpdates = true;
    ChangePage.Builder page = cluster.changePage(0, cluster.head()).toBuilder();
    page.getEntriesBuilder(1)
        .addOtherRowsBuilder()
        .setKey(ByteString.copyFromUtf8("clogs"))
        .setValue(BucketConfig.newBuilder().setOwner("first").build().toByteString());

    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(rig.dialect());
        PeriodVerifier verifier = new PeriodVerifier(archiveOf(page.build()))) {
      StoredPeriod day = snapshot.periods().between(0, Long.MAX_VALUE).getFirst();
      assertThatThrownBy(() -> verifier.verify(day, snapshot.periods().rows(day.period())))
          .hasMessageContaining("left out its update of the bucket logs");
    }
  }

  private void atHour(int hour, Map<String, String> newOwners, Op... ops) {
    cluster.clockMs = FakeCluster.START_MS + hour * HOUR_MS;
    cluster.write(newOwners, ops);
  }

  private void settle() throws Exception {
    try (MirrorProcess mirror =
        rig.start(List.of(new BucketUsage())).withMeter(PeriodLength.DAY, null)) {
      rig.settlePeriods(mirror);
    }
  }

  private Archive archiveOf(ChangePage page) throws IOException {
    return ArchiveOfPage.write(archives, cluster.clusterId(), page);
  }

  private Bill bill() {
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(rig.dialect())) {
      return Bill.readByOwner(snapshot, MonthCoverage.read(snapshot, JANUARY));
    }
  }

  private static Bill.Line line(String owner, String bucket, long byteHours) {
    return new Bill.Line(owner, bucket, "STANDARD", BigInteger.valueOf(byteHours * HOUR_MS));
  }
}
