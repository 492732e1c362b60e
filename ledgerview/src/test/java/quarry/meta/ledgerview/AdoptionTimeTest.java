package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import quarry.meta.archive.Archive;
import quarry.meta.archive.ArchiveOfPage;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.FakeCluster.Op;
import quarry.meta.ledgerview.audit.PeriodRepair;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.host.Adoption;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.periods.AdoptionTable.Served;
import quarry.meta.ledgerview.view.BucketUsage;

/** The database's clock is far behind the logs' times, which are in s. Periods last 10 s. */
@Tag("slow")
class AdoptionTimeTest extends OnEachEngine {
  private static final long START_MS = Instant.parse("2100-01-01T00:00:00Z").toEpochMilli();

  @BeforeEach
  void mirrorTheOldCluster() throws Exception {
    rig.stopCheckingPeriods();
    rig.stopConcurrentReader();
    write(0, 12);
    mirror();
  }

  @Test
  void aStandbyIsExactOnlyFromItsAdoptionOn() throws Exception {
    restore();
    write(15, 45);
    adopt();
    write(46, 70);
    mirror();

    assertThat(exact()).containsExactly("0", "50", "60");
  }

  @Test
  void aResetBeforeTheAdoptionDoesNotBackdateIt() throws Exception {
    restore();
    write(90, 91);
    write(15, 45);
    adopt();
    mirror();
    write(46, 70);
    mirror();

    assertThat(exact()).containsExactly("0", "50", "60");
  }

  @Test
  void aClusterThatWasAheadAtItsAdoptionIsExactAfterItsReset() throws Exception {
    restore();
    write(90, 91);
    adopt();
    try (MirrorProcess mirror = start()) {
      write(15, 16);
      rig.pollUnchecked(300, mirror);
      write(17, 40);
      rig.pollUnchecked(300, mirror);
    }
    write(41, 50);
    mirror();

    assertThat(exact()).containsExactly("0", "20", "30", "40");
  }

  /** The new cluster's clocks may be ahead, so that it served while the old one ran on, idle. */
  @Test
  void theOldArchiveCompletesPeriodsOnlyOnTheOperatorsWord() throws Exception {
    write(13, 40);
    Archive old =
        ArchiveOfPage.write(
            folder.resolve("old"), cluster.clusterId(), cluster.changePage(0, cluster.head()));
    restore();
    write(45, 46);
    adopt();
    mirror();

    try (Database database = new Database(rig.dialect())) {
      new PeriodRepair(database, Long.MAX_VALUE).run(old, _ -> {});
      assertThat(exact()).containsExactly("0");
      new PeriodRepair(database, new Served(Long.MAX_VALUE, START_MS + 35_000)).run(old, _ -> {});
    }

    assertThat(exact()).containsExactly("0", "10", "20");
  }

  private void write(int from, int to) {
    IntStream.rangeClosed(from, to)
        .forEach(
            second -> {
              cluster.clockMs = START_MS + second * 1000L;
              cluster.write(Op.put("a", 1));
            });
  }

  private void restore() {
    cluster = new FakeCluster("cluster-b", rig.random);
  }

  private void adopt() {
    try (Database database = new Database(rig.dialect())) {
      Adoption.adopt(database, "cluster-a", new SourceReader(cluster));
    }
  }

  private MirrorProcess start() {
    return new MirrorProcess(rig.url, cluster, List.of(new BucketUsage()))
        .withMeter(new PeriodLength(10_000), null);
  }

  private void mirror() throws Exception {
    try (MirrorProcess mirror = start()) {
      rig.pollUnchecked(300, mirror);
      assertThat(mirror.failures).isEmpty();
    }
  }

  private List<String> exact() throws Exception {
    return rig.query(
        "SELECT (start_ms - %d) / 1000 FROM usage_periods WHERE complete = 1 ORDER BY 1"
            .formatted(START_MS));
  }
}
