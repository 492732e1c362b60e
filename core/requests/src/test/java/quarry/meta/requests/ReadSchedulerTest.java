package quarry.meta.requests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static quarry.meta.protocol.wire.ErrorCode.INVALID_ARGUMENT;
import static quarry.meta.protocol.wire.ErrorCode.OK;
import static quarry.meta.protocol.wire.ErrorCode.UNAVAILABLE;
import static quarry.meta.protocol.wire.ErrorCode.WRONG_CLUSTER;

import com.google.protobuf.Descriptors.FieldDescriptor;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.protocol.wire.ListBuckets;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Request.OperationCase;
import quarry.meta.protocol.wire.Scan;

/** Every operation in the schema is tried as a read, so a new one is covered when it is added. */
class ReadSchedulerTest extends ReadFixture {
  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "OPERATION_NOT_SET")
  void aDefaultReadWaitsForACheckThatStartsAfterIt(OperationCase operation) {
    read(request(operation));
    assertThat(replies).isEmpty();
    assertThat(checksRequested).isOne();

    check(6);
    assertThat(take(OK).getIndex()).isEqualTo(6);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "OPERATION_NOT_SET")
  void aStaleReadKeepsToItsBoundAndItsSession(OperationCase operation) {
    replica.pass(Duration.ofMillis(100));
    read(request(operation).setMaxStalenessMs(100).setMinIndex(5));
    assertThat(take(OK).getIndex()).isEqualTo(5);

    read(request(operation).setMaxStalenessMs(99));
    read(request(operation).setMaxStalenessMs(100).setMinIndex(6));
    read(request(operation).setMaxStalenessMs(100).setMinIndex(7));
    assertThat(replies).isEmpty();
    check(6);
    assertThat(replies)
        .extracting(Reply::getError, Reply::getIndex)
        .containsExactlyInAnyOrder(tuple(OK, 6L), tuple(OK, 6L), tuple(UNAVAILABLE, 0L));
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "OPERATION_NOT_SET")
  void pastTheLagLimitNoBoundIsEnough(OperationCase operation) {
    passLagLimit();
    read(request(operation).setMaxStalenessMs(-1));
    take(UNAVAILABLE);
  }

  @ParameterizedTest
  @MethodSource("pinned")
  void aPinnedReadNeedsNoCheckButKeepsToItsSessionAndTheLagLimit(Request.Builder pinned) {
    read(pinned.setMinIndex(PIN_INDEX));
    assertThat(take(OK).getIndex()).isEqualTo(PIN_INDEX);

    read(pinned.setMinIndex(PIN_INDEX + 1));
    assertThat(take(INVALID_ARGUMENT).getMessage()).contains("the pin is at index 3");

    passLagLimit();
    read(pinned.clearMinIndex());
    take(UNAVAILABLE);
  }

  @Test
  void aLaggingNodeSendsAwayOnlyTheFollowersThatHaveCaughtUpWithIt() {
    check(6);
    check(7);
    replica.pass(Duration.ofMillis(250));
    assertThat(Freshness.isBetterServedElsewhere(poll(7).build(), replica.gate)).isFalse();

    replica.pass(Duration.ofMillis(1));
    read(poll(7));
    take(UNAVAILABLE);
    read(poll(8));
    take(UNAVAILABLE);
    assertThat(Freshness.isBetterServedElsewhere(poll(6).build(), replica.gate)).isFalse();
  }

  @Test
  void aLaggingNodeServesAWaitForChangesWithinItsBoundUnlessAskedNotTo() {
    check(6);
    replica.pass(Duration.ofMillis(900));
    Request.Builder bounded = poll(6);
    bounded.getReadChangesBuilder().clearPrefersCurrentNode();
    read(bounded);
    read(bounded.clearMaxStalenessMs());
    assertThat(replies).isEmpty();

    check(6);
    replica.pass(Duration.ofMillis(1001));
    changes.poll();
    assertThat(replies).extracting(Reply::getError).containsExactly(OK, OK);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "OPERATION_NOT_SET")
  void whileTheDiskHangsEveryReadIsRefused(OperationCase operation) {
    replica.gate.setDiskHung(true);
    read(request(operation));
    take(UNAVAILABLE);

    replica.gate.setDiskHung(false);
    read(request(operation).setMaxStalenessMs(100));
    take(OK);
  }

  private static Request.Builder poll(long afterIndex) {
    return Request.newBuilder()
        .setMaxStalenessMs(2000)
        .setReadChanges(
            ReadChanges.newBuilder()
                .setAfterIndex(afterIndex)
                .setWaitMs(1000)
                .setPrefersCurrentNode(true));
  }

  @Test
  void onlyANodeThatIsLongOutOfServiceHoldsBackAFloodOfRefusals() {
    int flood = 3 * RefusalPace.PROMPT_CALLS;
    passLagLimit();
    assertThat(promptRefusalsOf(flood)).isEqualTo(flood);

    replica.pass(Duration.ofNanos(RefusalPace.NOTICE_NANOS));
    assertThat(promptRefusalsOf(flood)).isEqualTo(RefusalPace.PROMPT_CALLS);
    loop.fireTimers();
    assertThat(replies).hasSize(flood).allMatch(reply -> reply.getError() == UNAVAILABLE);

    loop.nanos += RefusalPace.PERIOD_NANOS;
    assertThat(promptRefusalsOf(1)).isOne();
  }

  private int promptRefusalsOf(int reads) {
    replies.clear();
    for (int i = 0; i < reads; i++) {
      read(request(OperationCase.STAT));
    }
    return replies.size();
  }

  @Test
  void aParkedReadIsRefusedInTimeThoughTheCoreThreadIsStuck() {
    read(request(OperationCase.STAT));
    loop.fireTimers();
    assertThat(replies).isEmpty();

    passLagLimit();
    loop.fireTimers();
    take(UNAVAILABLE);
  }

  @Test
  void aReadThatArrivesDuringACheckIsNotReleasedWithThoseBeforeIt() {
    read(request(OperationCase.STAT));
    Runnable confirm = replica.startCheck(5);
    read(request(OperationCase.STAT));

    confirm.run();
    loop.fireTimers();
    take(OK);
    check(6);
    assertThat(take(OK).getIndex()).isEqualTo(6);
  }

  @Test
  void pastItsBoundTheQueueRefusesAtOnce() {
    for (int i = 0; i <= ParkedReads.MAX_PARKED; i++) {
      read(request(OperationCase.STAT));
    }
    take(UNAVAILABLE);

    check(6);
    assertThat(replies).hasSize(ParkedReads.MAX_PARKED);
    assertThat(checksRequested).isOne();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "OPERATION_NOT_SET")
  void anotherHistoryIsRefusedOnceACheckHasShownThatThisNodeIsCurrent(OperationCase operation) {
    read(request(operation).setMaxStalenessMs(100).setHistoryId(7));
    read(request(operation).setMaxStalenessMs(100).setHistoryId(8));
    assertThat(replies).isEmpty();

    replica.identify(7);
    check(6);
    assertThat(replies).extracting(Reply::getError).containsExactlyInAnyOrder(OK, WRONG_CLUSTER);
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "OPERATION_NOT_SET")
  void anotherHistoryIsRefusedAsSuchThoughItsIndexIsBeyondThisLog(OperationCase operation) {
    read(request(operation).setMaxStalenessMs(100).setMinIndex(90).setHistoryId(7));
    read(request(operation).setMaxStalenessMs(100).setMinIndex(90).setHistoryId(8));
    assertThat(replies).isEmpty();

    replica.identify(7);
    check(6);
    assertThat(replies).extracting(Reply::getError).containsExactly(UNAVAILABLE, WRONG_CLUSTER);
  }

  @Test
  void aNodeThatIsCutOffDoesNotJudgeACallersHistory() {
    passLagLimit();
    read(request(OperationCase.STAT).setMaxStalenessMs(100).setMinIndex(90).setHistoryId(8));
    take(UNAVAILABLE);
  }

  @Test
  void onlyACallerThatAsksIsToldTheHistory() {
    replica.identify(7);
    Request.Builder stat = request(OperationCase.STAT).setMaxStalenessMs(100);
    read(stat);
    read(stat.setHistoryId(0));
    read(stat.setHistoryId(7));

    assertThat(replies).extracting(Reply::getHistoryId).containsExactly(0L, 7L, 0L);
  }

  @Test
  void aWriteForAnotherHistoryIsRefusedForGoodOnlyByANodeThatIsCurrent() {
    Request write = request(OperationCase.WRITE).setHistoryId(7).build();
    assertThat(HistoryGuard.objectionToWrite(write, replica.gate))
        .returns(UNAVAILABLE, Reply::getError);
    replica.identify(7);
    assertThat(HistoryGuard.objectionToWrite(write, replica.gate)).isNull();
    replica.identify(8);
    assertThat(HistoryGuard.objectionToWrite(write, replica.gate)).isEqualTo(HistoryGuard.OTHER);
    passLagLimit();
    assertThat(HistoryGuard.objectionToWrite(write, replica.gate))
        .returns(UNAVAILABLE, Reply::getError);
  }

  static Stream<Request.Builder> pinned() {
    return Stream.of(
        Request.newBuilder().setListObjects(ListObjects.newBuilder().setPinId(1)),
        Request.newBuilder().setListBuckets(ListBuckets.newBuilder().setPinId(1)),
        Request.newBuilder().setScan(Scan.newBuilder().setPinId(1)));
  }

  private static Request.Builder request(OperationCase operation) {
    Request.Builder request = Request.newBuilder();
    FieldDescriptor field = Request.getDescriptor().findFieldByNumber(operation.getNumber());
    return request.setField(field, request.newBuilderForField(field).build());
  }
}
