package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import quarry.meta.ledgerview.FakeCluster.Detached;
import quarry.meta.ledgerview.FakeCluster.Op;
import quarry.meta.ledgerview.billing.GapStore;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.view.BucketUsage;

/**
 * Billing from what a returning node has kept. Entry N has the time of N - 1 s, and periods last 10
 * s. The meter stands at entry 5, and the other nodes' logs begin after entry 100.
 */
@Tag("slow")
class DetachedLogTest extends OnEachEngine {
  private static final int ENTRIES = 201;

  @BeforeEach
  void fallBehind() throws Exception {
    write(cluster, 5, 1);
    rig.settlePeriods(start());
    write(cluster, ENTRIES, 1);
    cluster.regain(100);
  }

  @Test
  void entriesThatFollowTheMeterAreMeasured() throws Exception {
    cluster.detached = new Detached(cluster, 5, 110);

    assertThat(completePeriods()).isEqualTo(20);
  }

  @Test
  void soAreLaterOnesThatLeadUpToTheOtherLogs() throws Exception {
    cluster.detached = new Detached(cluster, 25, 110);

    assertThat(completePeriods()).isEqualTo(17);
  }

  @Test
  void soAreThoseOfANodeThatReturnsLaterWithAnUnbrokenLog() throws Exception {
    assertThat(completePeriods()).isEqualTo(9);
    cluster.regain(25);
    assertThat(completePeriods()).isEqualTo(17);
    cluster.regain(0);
    assertThat(completePeriods()).isEqualTo(20);
  }

  @Test
  void thoseThatEndTooEarlyCostNothingOfTheOtherLogs() throws Exception {
    cluster.detached = new Detached(cluster, 25, 90);

    assertThat(completePeriods()).isEqualTo(9);
  }

  /** They are the first to go when the returning node's new log needs the room. */
  @Test
  void norDoThoseThatAreTrimmedMeanwhile() throws Exception {
    MirrorProcess mirror = start();
    for (int start = 25; start < 100; start++) {
      cluster.detached = new Detached(cluster, start, 110);
      rig.pollUnchecked(1, mirror);
    }
    mirror.close();

    assertThat(completePeriods()).isGreaterThanOrEqualTo(9);
  }

  @Test
  void thoseOfAnotherLogAreNeverSummed() throws Exception {
    FakeCluster other = new FakeCluster(cluster.clusterId(), rig.random);
    write(other, ENTRIES, 1000);
    cluster.detached = new Detached(other, 25, 110);

    assertThat(completePeriods()).isEqualTo(9);
  }

  @Test
  void norAreThoseOfAnotherLogThatEndWhereTheOtherLogsBegin() throws Exception {
    FakeCluster other = new FakeCluster(cluster.clusterId(), rig.random);
    write(other, ENTRIES, 1000);
    cluster.detached = new Detached(other, 25, 100);

    assertThat(completePeriods()).isEqualTo(9);
  }

  @Test
  void theGapsOwnEndIsEnoughOnceTheOtherLogsHaveMovedOn() throws Exception {
    assertThat(completePeriods()).isEqualTo(9);
    cluster.regain(150);
    cluster.detached = new Detached(cluster, 25, 120);

    assertThat(completePeriods()).isEqualTo(17);
  }

  @Test
  void soIsTheEndOfWhatAnotherNodeHasLeftOfTheGap() throws Exception {
    assertThat(completePeriods()).isEqualTo(9);
    cluster.regain(65);
    assertThat(completePeriods()).isEqualTo(13);
    cluster.regain(150);
    cluster.detached = new Detached(cluster, 25, 80);

    assertThat(completePeriods()).isEqualTo(17);
  }

  @Test
  void norAreThoseOfABranchThatForksAfterTheMeter() throws Exception {
    assertNothingIsSummedOfABranchUpTo(110);
  }

  /** The model's nodes have no eras by which to refuse it. */
  @Test
  void norThoseOfOneThatEndsWithinTheGap() throws Exception {
    assertNothingIsSummedOfABranchUpTo(90);
  }

  private void assertNothingIsSummedOfABranchUpTo(long lastIndex) throws Exception {
    assertThat(completePeriods()).isEqualTo(9);
    rig.stopCheckingPeriods();
    FakeCluster branch = new FakeCluster(cluster.clusterId(), rig.random);
    write(branch, 30, 1);
    write(branch, ENTRIES, 1000);
    cluster.detached = new Detached(branch, 5, lastIndex);

    completePeriods();

    assertThat(
            rig.query("SELECT period FROM usage_periods WHERE complete = 1 AND byte_ms > 10000000"))
        .isEmpty();
  }

  @Test
  void aGapWhoseRecordIsLostIsFilledWithoutAnArchive() throws Exception {
    completePeriods();
    Engine.execute(rig.url, "DELETE FROM ledgerview_gaps");
    cluster.regain(0);

    assertThat(completePeriods()).isEqualTo(20);
  }

  @Test
  void soItIsIfOnlyADetachedLogHasItsEntries() throws Exception {
    completePeriods();
    Engine.execute(rig.url, "DELETE FROM ledgerview_gaps");
    cluster.detached = new Detached(cluster, 25, 120);

    assertThat(completePeriods()).isEqualTo(17);
  }

  @Test
  void anotherLogNeitherFillsItNorKeepsTheTrueOneOut() throws Exception {
    completePeriods();
    Engine.execute(rig.url, "DELETE FROM ledgerview_gaps");
    FakeCluster other = new FakeCluster(cluster.clusterId(), rig.random);
    write(other, ENTRIES, 1000);

    cluster.detached = new Detached(other, 25, 120);
    assertThat(completePeriods()).isEqualTo(9);
    cluster.detached = new Detached(cluster, 25, 120);
    assertThat(completePeriods()).isEqualTo(17);
  }

  @Test
  void norDoesABranchThatForksWithinIt() throws Exception {
    completePeriods();
    Engine.execute(rig.url, "DELETE FROM ledgerview_gaps");

    assertNothingIsSummedOfABranchUpTo(120);
  }

  @Test
  void soIsOneWhoseRecordIsDamagedAsFarAsTheLogsReach() throws Exception {
    completePeriods();
    Engine.execute(rig.url, "UPDATE ledgerview_gaps SET checksum = 1");

    cluster.regain(25);
    assertThat(completePeriods()).isEqualTo(17);
    cluster.regain(0);
    assertThat(completePeriods()).isEqualTo(20);
  }

  @Test
  void soAreMoreGapsThanAreRecorded() throws Exception {
    for (int gap = 0; gap < GapStore.MAX_GAPS + 2; gap++) {
      try (MirrorProcess mirror = start()) {
        rig.settlePeriods(mirror);
      }
      write(cluster, (int) cluster.head() + 12, 1);
      cluster.compact();
      write(cluster, (int) cluster.head() + 18, 1);
    }
    completePeriods();
    cluster.regain(0);
    try (MirrorProcess mirror = start()) {
      rig.pollUnchecked(2000, mirror);
    }

    assertThat(completePeriods()).isEqualTo(cluster.head() / 10);
  }

  /** The rig checks each period's sums against the writes. */
  private int completePeriods() throws Exception {
    MirrorProcess mirror = start();
    rig.pollUnchecked(200, mirror);
    rig.settlePeriods(mirror);
    return rig.query("SELECT period FROM billing_periods WHERE complete = 1").size();
  }

  private MirrorProcess start() {
    return rig.start(List.of(new BucketUsage())).withMeter(new PeriodLength(10_000), null);
  }

  static void write(FakeCluster log, int lastIndex, long scale) {
    log.entryGapMs = 1000;
    while (log.head() < lastIndex) {
      log.write(Op.put("a", scale * (log.head() + 1)));
    }
  }
}
