package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.namespace.state.RemovedBuckets;
import quarry.meta.namespace.write.op.ResetTimeOp;
import quarry.meta.protocol.ClockDoubt;
import quarry.meta.protocol.ClockHistory;
import quarry.meta.protocol.TimeStep;
import quarry.meta.protocol.UnwatchedTime;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.OpenPin;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.Request;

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
  void aLateReadingAfterALongPauseIsNoStep() {
    node.nanos += Duration.ofHours(13).toNanos();
    node.areClocksLate = true;
    node.write(Requests.put("key", "late"));
    node.wallMillis += Duration.ofHours(13).toMillis();
    node.areClocksLate = false;
    node.write(Requests.put("key", "fresh"));

    assertThat(ClockHistory.in(node.namespace.settings()::get).doubts()).isEmpty();
  }

  @Test
  void theTimeBelowLevelThreeIsUnwatchedUntilItIsConfirmed() {
    restartAfter(1000);
    assertThat(pinnedUnwatchedTime().isEmpty()).isTrue();

    long lastMs = node.wallMillis;
    node.edit(settings -> settings.without(RemovedBuckets.SINCE));
    restartAfter(1000);
    assertThat(pinnedUnwatchedTime()).isEqualTo(new UnwatchedTime(0, lastMs));

    node.run(new ResetTimeOp());
    assertThat(pinnedUnwatchedTime().isEmpty()).isTrue();
  }

  private UnwatchedTime pinnedUnwatchedTime() {
    return UnwatchedTime.decode(pin().getUnwatchedTime());
  }

  private Pin pin() {
    Request open = Request.newBuilder().setOpenPin(OpenPin.getDefaultInstance()).build();
    return Requests.body(node.read(open), Pin.parser());
  }

  @Test
  void anOrdinaryRestartNeedsNoConfirmation() {
    restartAfter(TimeStep.RESTART_MS);

    assertThat(history().doubts()).isEmpty();
  }

  @Test
  void aLongerOneThatNobodyMeasuredIsInDoubtUntilItIsConfirmed() {
    long beforeMs = node.wallMillis;
    restartAfter(STEP_MS);
    assertThat(history().doubts()).singleElement().matches(doubt -> doubt.covers(beforeMs));

    assertThat(node.run(new ResetTimeOp()).getMessage()).contains("Confirmed", "outage");
    assertThat(history().doubts()).isEmpty();
  }

  @Test
  void stepsThatCancelDoNotConfirmIt() {
    restartAfter(STEP_MS);
    step(STEP_MS);
    step(-STEP_MS);

    assertThat(history().open()).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheOperatorsWordClearsSeveralJumpsAndRestarts(boolean wereRight) {
    step(STEP_MS);
    restartAfter(STEP_MS);
    step(STEP_MS);

    node.run(new ResetTimeOp(wereRight));

    assertThat(history().open()).isNull();
    assertThat(history().doubts()).hasSize(wereRight ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void thatWordIsRefusedAfterAStepBack(boolean isWaitedOut) {
    restartAfter(2 * STEP_MS);
    step(-STEP_MS);
    if (isWaitedOut) {
      node.nanos += Duration.ofMillis(STEP_MS).toNanos();
      step(STEP_MS);
    }
    ClockHistory before = history();

    assertThat(node.run(new ResetTimeOp(true)).getError()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(history()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unlessItTellsARestartsErrorFromADrift(boolean wereRight) {
    long beforeMs = node.wallMillis;
    restartAfter(68_000);
    step(-8000);

    assertThat(node.run(new ResetTimeOp(wereRight)).getError()).isEqualTo(ErrorCode.OK);

    assertThat(history().doubts())
        .singleElement()
        .returns(wereRight ? beforeMs : node.wallMillis - TimeStep.DOUBT_MS, ClockDoubt::fromMs)
        .returns(node.wallMillis, ClockDoubt::toMs);
  }

  @Test
  void itTellsThemApartAfterTheNextRestartToo() {
    long beforeMs = node.wallMillis;
    restartAfter(68_000);
    step(-8000);
    node.run(new ResetTimeOp());
    restartAfter(68_000);
    step(-8000);

    assertThat(node.run(new ResetTimeOp(true)).getError()).isEqualTo(ErrorCode.OK);

    assertThat(history().doubts()).hasSize(2).last().returns(beforeMs, ClockDoubt::fromMs);
  }

  private void step(long millis) {
    node.wallMillis += millis;
    node.write(Requests.put("key", "later"));
  }

  private void restartAfter(long millis) {
    node.wallMillis += millis;
    node.flushAndRestart();
    node.write(Requests.put("key", "later"));
  }

  private ClockHistory history() {
    return ClockHistory.in(node.namespace.settings()::get);
  }

  private void assertStepIsRecorded() {
    node.write(Requests.createBucket());
    assertThat(ClockHistory.in(node.namespace.settings()::get).doubts())
        .singleElement()
        .matches(doubt -> doubt.isOpen() && doubt.netMs() == STEP_MS);
  }
}
