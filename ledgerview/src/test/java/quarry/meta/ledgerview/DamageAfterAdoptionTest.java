package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.FakeCluster.Op;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.host.Adoption;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.view.BucketUsage;

/** The database adopts a cluster in its first period. Periods last 10 s, and times are in s. */
class DamageAfterAdoptionTest extends OnEachEngine {
  private static final String PAGES = "DELETE FROM ledgerview_meter_pages";

  @BeforeEach
  void adoptANewCluster() throws Exception {
    rig.stopCheckingPeriods();
    at(0, Op.put("a", 1));
    at(6);
    run();
    FakeCluster old = cluster;
    cluster = new FakeCluster("cluster-b", rig.random);
    at(7, Op.put("a", 100));
    try (Database database = new Database(rig.dialect())) {
      Adoption.adopt(database, old.clusterId(), new SourceReader(cluster));
    }
    at(8);
    run();
  }

  @Test
  void onlyTheFirstPeriodIsIncomplete() throws Exception {
    at(15, Op.put("a", 200));
    at(25, Op.put("a", 300));
    at(35);
    Engine.execute(rig.url, PAGES);
    run();

    assertThat(closedAt(40))
        .containsExactly("1|300000|0", "2|1500000|1", "3|2500000|1", "4|3000000|1");
  }

  @Test
  void periodsThatWereClosedAndDeletedAreNotMeasuredAgain() throws Exception {
    closedAt(25);
    Engine.execute(rig.url, "DELETE FROM ledgerview_periods", PAGES);
    run();
    at(28);

    assertThat(closedAt(30)).containsExactly("3|1000000|1");
  }

  @Test
  void damageLongAfterAReturnToOldDisksCostsNoPeriod() throws Exception {
    try (Database database = new Database(rig.dialect())) {
      database.adopt(cluster.clusterId(), cluster.historyId, cluster.clockMs);
    }
    at(9);
    run();
    closedAt(15);
    closedAt(25);
    Engine.execute(rig.url, PAGES);
    run();

    assertThat(closedAt(30)).endsWith("2|1000000|1", "3|1000000|1");
  }

  private List<String> closedAt(int second) throws Exception {
    at(second);
    run();
    return rig.query("SELECT period, byte_ms, complete FROM usage_periods");
  }

  private void run() throws Exception {
    try (MirrorProcess mirror =
        new MirrorProcess(rig.url, cluster, List.of(new BucketUsage()))
            .withMeter(new PeriodLength(10_000), null)) {
      rig.pollUnchecked(100, mirror);
    }
  }

  private void at(int second, Op... ops) {
    cluster.clockMs = FakeCluster.START_MS + second * 1000L;
    cluster.write(ops);
  }
}
