package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.meta.ledgerview.FakeCluster.Op;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.view.BucketUsage;

/** Wrong clocks are put right by two resets. Periods last 100 s, and times are in s. */
class PartialResetTest extends OnEachEngine {
  private static final String EXACT =
      "SELECT (start_ms - %d) / 1000 FROM billing_periods WHERE complete = 1"
          .formatted(FakeCluster.START_MS);

  @BeforeEach
  void begin() throws Exception {
    rig.stopCheckingPeriods();
    at(0, Op.put("a", 1));
    tick(0, 250);
  }

  @Test
  void anOutageDoesNotHideWhatAResetLeftOfAJump() throws Exception {
    at(550);
    tick(370, 380);
    resetByTheLengthOfAnOutage();

    assertThat(rig.query(EXACT)).containsExactlyInAnyOrder("0", "100");
  }

  @Test
  void norIfTheMeterIsDamagedInThePeriodOfThatReset() throws Exception {
    at(550);
    tick(370, 380);
    run();
    Engine.execute(rig.url, "DELETE FROM ledgerview_meter_pages");
    run();
    resetByTheLengthOfAnOutage();

    assertThat(rig.query(EXACT)).containsExactlyInAnyOrder("0", "100");
  }

  @Test
  void norWhatItLeftOfADrift() throws Exception {
    tick(255, 380);
    tick(370, 380);
    resetByTheLengthOfAnOutage();

    assertThat(rig.query(EXACT)).isEmpty();
  }

  private void resetByTheLengthOfAnOutage() throws Exception {
    tick(385, 750);
    at(870);
    at(750);
    run();
  }

  private void run() throws Exception {
    try (MirrorProcess mirror =
        new MirrorProcess(rig.url, cluster, List.of(new BucketUsage()))
            .withMeter(new PeriodLength(100_000), null)) {
      rig.pollUnchecked(300, mirror);
    }
  }

  /** Logs the time as often as it takes to make no jump. */
  private void tick(int from, int to) {
    IntStream.iterate(from, second -> second <= to, second -> second + 5).forEach(this::at);
  }

  private void at(int second, Op... ops) {
    cluster.clockMs = FakeCluster.START_MS + second * 1000L;
    cluster.write(ops);
  }
}
