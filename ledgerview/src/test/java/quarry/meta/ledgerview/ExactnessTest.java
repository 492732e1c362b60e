package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.periods.Exactness;
import quarry.meta.ledgerview.sql.periods.StoredPeriod;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.ClockHistory;

/** What the mirror stores, what SQL readers see and what an archive's doubts give all agree. */
class ExactnessTest extends OnEachEngine {
  @Test
  void aPeriodIsExactIfAndOnlyIfNoDoubtTouchesIt() throws Exception {
    rig.stopCheckingPeriods();
    cluster.entryGapMs = 1000;
    cluster.writeRandom(61);
    run();
    List<StoredPeriod> unmarked = periods();
    assertThat(unmarked).hasSize(60).allMatch(StoredPeriod::isExact);
    Random random = new Random(1);
    // Half of the bounds fall on those of periods.
    List<ClockDoubt> doubts =
        random
            .longs(6, 0, 110)
            .sorted()
            .map(halfSeconds -> FakeCluster.START_MS + 500 * halfSeconds)
            .mapToObj(ms -> new ClockDoubt(ms, ms + 500L * random.nextInt(5), false, ms, 0, ms))
            .collect(Collectors.toCollection(ArrayList::new));
    long openMs = FakeCluster.START_MS + 58_000;
    doubts.add(new ClockDoubt(openMs, openMs, true, openMs, 6000, openMs));
    cluster.clocks = new ClockHistory(doubts, List.of());
    cluster.write();

    run();

    List<StoredPeriod> marked = periods();
    for (StoredPeriod before : unmarked) {
      long number = before.period().number();
      StoredPeriod after = marked.get((int) number - 1);
      assertThat(after.flaws()).as("%s", after).isEqualTo(Exactness.flaws(before, doubts));
      assertThat(rig.query("SELECT complete FROM billing_periods WHERE period = " + number))
          .containsExactly(after.isExact() ? "1" : "0");
    }
    assertThat(marked).extracting(StoredPeriod::isExact).contains(true, false);
  }

  private void run() {
    try (MirrorProcess mirror = new MirrorProcess(rig.url, cluster, List.of(new BucketUsage()))) {
      rig.pollUnchecked(300, mirror.withMeter(new PeriodLength(1000), null));
    }
  }

  private List<StoredPeriod> periods() {
    try (DatabaseSnapshot snapshot = DatabaseSnapshot.open(rig.dialect())) {
      return snapshot.periods().between(0, Long.MAX_VALUE);
    }
  }
}
