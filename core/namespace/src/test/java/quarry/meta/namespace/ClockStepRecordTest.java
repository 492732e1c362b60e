package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.write.op.ResetTimeOp;
import quarry.meta.protocol.ClockHistory;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.TimeStep;
import quarry.meta.protocol.wire.ErrorCode;

/** The entry that records a step of the clocks may be begun by a write to other settings. */
class ClockStepRecordTest {
  private static final long STEP_MS = Duration.ofHours(1).toMillis();

  private final TestNode node = TestNode.with("key");

  @Test
  void anOperatorsChangeKeepsIt() {
    node.wallMillis += STEP_MS;
    node.edit(settings -> settings.with("other", Requests.utf8("x")));

    assertThat(node.namespace.settings().get("other")).isEqualTo(Requests.utf8("x"));
    assertStepIsRecorded();
  }

  @Test
  void theRemovalOfABucketKeepsIt() {
    node.write(Requests.delete("key"));
    node.wallMillis += STEP_MS;

    assertThat(node.write(Requests.deleteBucket()).getError()).isEqualTo(ErrorCode.OK);
    assertStepIsRecorded();
  }

  @Test
  void itIsRecordedAndConfirmedBeforeTheUpgrade() {
    node.formatLevel = FormatLevel.SECOND;
    node.wallMillis += STEP_MS;
    node.write(Requests.put("key", "later"));
    assertStepIsRecorded();

    assertThat(node.run(new ResetTimeOp()).getMessage()).contains("Confirmed");
    assertThat(ClockHistory.in(node.namespace.settings()::get).doubts()).isEmpty();
  }

  /** The clocks may have jumped before the outage, under a leader of 0.3.0. */
  @Test
  void anOutageBeforeTheUpgradeIsNoStepAndExplainsNone() {
    node.formatLevel = FormatLevel.SECOND;
    node.wallMillis += 2 * STEP_MS;
    node.flushAndRestart();
    node.write(Requests.put("key", "later"));
    assertThat(ClockHistory.in(node.namespace.settings()::get).doubts()).isEmpty();

    node.wallMillis -= STEP_MS;
    node.run(new ResetTimeOp());

    assertThat(ClockHistory.in(node.namespace.settings()::get).doubts())
        .singleElement()
        .matches(doubt -> doubt.fromMs() == node.wallMillis - TimeStep.DOUBT_MS);
  }

  @Test
  void aLateReadingAfterALongPauseIsNoStep() {
    node.nanos += Duration.ofHours(13).toNanos();
    node.areClocksLate = true;
    node.write(Requests.put("key", "late"));
    node.wallMillis += Duration.ofHours(13).toMillis();
    node.areClocksLate = false;
    node.write(Requests.put("key", "fresh"));

    assertThat(ClockHistory.in(node.namespace.settings()::get).doubts()).isEmpty();
  }

  private void assertStepIsRecorded() {
    node.write(Requests.createBucket());
    assertThat(ClockHistory.in(node.namespace.settings()::get).doubts())
        .singleElement()
        .matches(doubt -> doubt.isOpen() && doubt.netMs() == STEP_MS);
  }
}
