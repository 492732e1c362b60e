package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.ledgerview.DetachedLogTest.write;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.ledgerview.FakeCluster.Detached;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.view.BucketUsage;

/**
 * A node has kept the log of a clone, whose eras are the cluster's. Entry N has the time of N - 1
 * s, and periods last 10 s. The mirror stands at entry 5, and the other nodes' logs begin after
 * entry 100. At each step, the rig checks the view and every period against the cluster's writes.
 */
@Tag("slow")
class ClonedVotersTest extends OnEachEngine {
  private static final int ENTRIES = 201;

  @BeforeEach
  void fallBehind() throws Exception {
    write(cluster, 5, 1);
    rig.settlePeriods(start());
    write(cluster, ENTRIES, 1);
    cluster.regain(100);
  }

  @ParameterizedTest
  @ValueSource(ints = {90, 100, 110, ENTRIES + 20})
  void aMirrorThatIsBehindBillsNothingOfIt(int lastKept) throws Exception {
    cluster.detached = new Detached(cloneAfter(30), 5, lastKept);

    assertThat(completePeriods()).isEqualTo(9);
  }

  @Test
  void theClustersOwnEntriesFillTheGapLater() throws Exception {
    cluster.detached = new Detached(cloneAfter(30), 5, 90);
    assertThat(completePeriods()).isEqualTo(9);

    cluster.detached = new Detached(cluster, 5, 110);
    assertThat(completePeriods()).isEqualTo(20);
  }

  /** The gap has the hash of entry 101, and its last period goes on to entry 110. */
  @Test
  void aCloneThatForksAfterAGapsEndFillsOnlyWhatLeadsToThat() throws Exception {
    assertThat(completePeriods()).isEqualTo(9);
    cluster.regain(150);
    cluster.detached = new Detached(cloneAfter(103), 5, 120);

    assertThat(completePeriods()).isEqualTo(19);
  }

  @Test
  void oneThatForksAfterTheGapsLastPeriodFillsItAll() throws Exception {
    assertThat(completePeriods()).isEqualTo(9);
    cluster.regain(150);
    cluster.detached = new Detached(cloneAfter(111), 5, 120);

    assertThat(completePeriods()).isEqualTo(20);
  }

  private FakeCluster cloneAfter(int lastShared) {
    FakeCluster clone = new FakeCluster(cluster.clusterId(), rig.random);
    write(clone, lastShared, 1);
    write(clone, ENTRIES + 20, 1000);
    return clone;
  }

  private int completePeriods() throws Exception {
    MirrorProcess mirror = start();
    for (int step = 0; step < 200; step++) {
      rig.step(mirror);
    }
    rig.settlePeriods(mirror);
    return rig.query("SELECT period FROM billing_periods WHERE complete = 1").size();
  }

  private MirrorProcess start() {
    return rig.start(List.of(new BucketUsage())).withMeter(new PeriodLength(10_000), null);
  }
}
