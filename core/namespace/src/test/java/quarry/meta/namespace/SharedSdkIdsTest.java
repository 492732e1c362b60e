package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.createBucket;
import static quarry.meta.namespace.Requests.delete;
import static quarry.meta.namespace.Requests.deleteBucket;
import static quarry.meta.namespace.Requests.put;
import static quarry.meta.namespace.Requests.putIfAbsent;
import static quarry.meta.namespace.Requests.utf8;
import static quarry.meta.protocol.wire.SdkAttempt.FIRST_ATTEMPT;
import static quarry.meta.protocol.wire.SdkAttempt.LATER_ATTEMPT;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.namespace.state.AnswerClock;
import quarry.meta.protocol.IdempotencyKeys;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.BeginMigration;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.RecordTest;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.SdkAttempt;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/**
 * Forked processes give different calls one id. A write with such an id succeeds only if it is
 * applied now, and the id changes data only once.
 */
class SharedSdkIdsTest {
  private final TestNode node = TestNode.with("k", "source");

  /** Each attempt is signed a second after the last, as a node of 0.5.0 reports. */
  private long now;

  static Stream<Write.Builder> unconditionalWrites() {
    Batch.Builder deletes =
        Batch.newBuilder().addOps(BatchOp.newBuilder().setDelete(delete("k").getDelete()));
    return Stream.of(put("k", "mine"), delete("k"), copy(), Requests.write().setBatch(deletes));
  }

  @ParameterizedTest
  @MethodSource("unconditionalWrites")
  void noDateOrNumberLetsAKnownIdUndoALaterPut(Write.Builder write) {
    send(write, FIRST_ATTEMPT);
    node.write(put("k", "later"));

    assertUnknown(send(write, FIRST_ATTEMPT));
    assertUnknown(send(write, LATER_ATTEMPT));
    assertUnknown(send(write, SdkAttempt.UNNUMBERED_ATTEMPT));
    assertThat(held()).isEqualTo("later");
  }

  @ParameterizedTest
  @MethodSource("unconditionalWrites")
  void anAttemptWhoseDataIsInPlaceGetsAnIndexOfItsOwn(Write.Builder write) {
    send(write, FIRST_ATTEMPT);
    node.write(put("k", "between"));
    long back = node.write(write).getIndex();
    node.flushAndRestart();

    Reply again = send(write, LATER_ATTEMPT);

    assertThat(again.getError()).isEqualTo(ErrorCode.OK);
    assertThat(again.getIndex()).isGreaterThan(back);
  }

  @ParameterizedTest
  @MethodSource("unconditionalWrites")
  void aFirstAttemptThatItsRetryOvertookChangesNothing(Write.Builder write) {
    send(write, LATER_ATTEMPT);
    node.write(put("k", "later"));
    node.flushAndRestart();

    assertUnknown(send(write, FIRST_ATTEMPT));
    assertThat(held()).isEqualTo("later");
  }

  /** Otherwise a cleaner that had read the version could delete the second worker's marker. */
  @Test
  void aTwinsAcknowledgedPutHasANewVersion() {
    for (Write.Builder write : List.of(put("k", "marker"), copy())) {
      Request twin = attempt(write, FIRST_ATTEMPT);
      node.write(twin);
      long version = node.stat("k").getVersion();

      long told = Requests.body(node.write(twin), WriteResult.parser()).getVersion();

      assertThat(node.stat("k").getVersion()).isEqualTo(told).isGreaterThan(version);
    }
  }

  @Test
  void twoWorkersNeverBothWinAConditionThatTheirWriteLeavesTrue() {
    node.write(put("k", "same"));
    List<Write.Builder> writes = List.of(put("k", "same"), put("k", "same"), put("k", "same"));
    writes.get(0).getPutBuilder().setIfMatch("same");
    writes.get(1).getPutBuilder().setIfExists(true);
    writes.get(2).getTestBuilder().getEtagInBuilder().addEtags("same");
    for (Write.Builder write : writes) {
      assertThat(send(write, FIRST_ATTEMPT).getError()).isEqualTo(ErrorCode.OK);
      assertUnknown(send(write, FIRST_ATTEMPT));
    }
  }

  @Test
  void aRefusedWriteIsNotAppliedEvenOverItsOwnData() {
    Write.Builder write = put("k", "same").setBucket("late");
    assertThat(send(write, FIRST_ATTEMPT).getError()).isEqualTo(ErrorCode.NO_SUCH_BUCKET);
    node.write(createBucket().setBucket("late"));
    node.write(write);

    assertUnknown(send(write, FIRST_ATTEMPT));
  }

  @ParameterizedTest
  @MethodSource("unconditionalWrites")
  void aTwinsAnswerOutlastsTheFirstCalls(Write.Builder write) {
    send(write, FIRST_ATTEMPT);
    passMinutes(27);
    Request held = attempt(write, FIRST_ATTEMPT);
    send(write, LATER_ATTEMPT);
    passMinutes(15);
    node.flushAndRestart();

    node.write(put("k", "later"));
    assertUnknown(node.write(held));
    assertThat(node.audit()).isEqualTo(Audit.Verdict.MATCHES);
  }

  @Test
  void anIdIsNewAgainAfterThirtySilentMinutes() {
    send(put("k", "mine"), FIRST_ATTEMPT);
    node.write(put("k", "later"));
    assertUnknown(send(put("k", "mine"), FIRST_ATTEMPT));
    passMinutes(30);

    assertThat(send(put("k", "mine"), FIRST_ATTEMPT).getError()).isEqualTo(ErrorCode.OK);
  }

  /** Calls with one id come for hours. None takes effect within 15 minutes after a reply to it. */
  @Test
  void everyReplyBindsItsCallHoweverOldItsTwinsAre() {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      String etag = "seed" + seed;
      Write.Builder write = random.nextBoolean() ? put("k", etag) : putIfAbsent("k", etag);
      Map<Integer, Integer> repliedAt = new HashMap<>();
      for (int minute = 0; minute < 120; minute += 5) {
        int call = 1 + minute / 10 + random.nextInt(2);
        Request.Builder sent =
            attempt(write, random.nextInt(8) == 0 ? LATER_ATTEMPT : FIRST_ATTEMPT).toBuilder();
        sent.getIdempotencyBuilder().setSignedAt(call);
        node.write(random.nextBoolean() ? put("k", "between") : delete("k"));

        node.write(sent.build());

        Integer last = repliedAt.put(call, minute);
        if (last != null && minute - last <= 15) {
          assertThat(held()).as("minute %d", minute).isNotEqualTo(etag);
        }
        passMinutes(5);
      }
    }
  }

  @Test
  void nobodyWinsALockThroughAnotherCallsAnswerOrIsDeniedItsOwnWin() {
    Write.Builder lock = putIfAbsent("lock", "same");

    assertThat(send(lock, FIRST_ATTEMPT).getError()).isEqualTo(ErrorCode.OK);
    assertUnknown(send(lock, FIRST_ATTEMPT));
    node.write(delete("lock"));
    assertUnknown(send(lock, LATER_ATTEMPT));
  }

  @Test
  void aRefusalNeverBecomesAWin() {
    Write.Builder lock = putIfAbsent("k", "mine");
    assertThat(send(lock, FIRST_ATTEMPT).getError()).isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertUnknown(send(lock, LATER_ATTEMPT));

    node.write(delete("k"));

    assertUnknown(send(lock, LATER_ATTEMPT));
    assertThat(held()).isEmpty();
  }

  @Test
  void aCopyIsNotInPlaceOnceItsSourceHasChanged() {
    String etag = node.stat("source").getEtag();
    assertThat(Requests.body(send(copy(), FIRST_ATTEMPT), WriteResult.parser()).getEtag())
        .isEqualTo(etag);
    node.write(put("source", "changed"));

    assertUnknown(send(copy(), LATER_ATTEMPT));
    assertThat(held()).isEqualTo(etag);
  }

  @Test
  void aDeleteIsNotInPlaceIfItWouldNowLeaveATombstone() {
    Write.Builder absent = delete("absent").setBucket("fresh");
    node.write(createBucket().setBucket("fresh"));
    send(absent, FIRST_ATTEMPT);
    node.write(
        Requests.write().setBucket("fresh").setBeginMigration(BeginMigration.getDefaultInstance()));

    assertUnknown(send(absent, LATER_ATTEMPT));
  }

  @Test
  void aBucketIsMadeAndRemovedOnceUnderOneId() {
    Write.Builder create = createBucket().setBucket("passing");
    Write.Builder remove = deleteBucket().setBucket("passing");
    assertThat(send(create, FIRST_ATTEMPT).getError()).isEqualTo(ErrorCode.OK);
    assertThat(send(remove, FIRST_ATTEMPT).getError()).isEqualTo(ErrorCode.OK);

    assertUnknown(send(create, FIRST_ATTEMPT));
    node.write(create);
    assertUnknown(send(remove, FIRST_ATTEMPT));
  }

  @Test
  void aCopyThatNamesItsTargetsEtagIsToldThatTheTargetIsMissing() {
    Write.Builder copy = copy();
    copy.getCopyBuilder().setIfTargetMatch("another");
    assertThat(node.write(copy).getError()).isEqualTo(ErrorCode.PRECONDITION_FAILED);

    node.write(delete("k"));
    assertThat(node.write(copy).getError()).isEqualTo(ErrorCode.NO_SUCH_KEY);
  }

  @Test
  void aCopyOfAnEmptyObjectDoesNotShareItsBlob() {
    Write.Builder empty = put("source", "empty");
    empty.getPutBuilder().getRecordBuilder().setSize(0).clearBody().setLocation(utf8("blob"));
    node.write(empty);

    node.write(copy().setTest(RecordTest.newBuilder().setHoldsData(true)));

    assertThat(held()).isEqualTo("empty");
    assertThat(node.stat("k").getLocation()).isEmpty();
  }

  private static Write.Builder copy() {
    return Requests.write()
        .setCopy(Copy.newBuilder().setKey(utf8("source")).setTo(utf8("k")))
        .setTest(RecordTest.getDefaultInstance());
  }

  private Request attempt(Write.Builder write, SdkAttempt number) {
    Request.Builder request =
        Requests.request(write).toBuilder()
            .setIdempotency(IdempotencyKeys.ofInvocation("inherited", number, write.build(), ""));
    request.getIdempotencyBuilder().setSignedAt(++now);
    return request.build();
  }

  private Reply send(Write.Builder write, SdkAttempt attempt) {
    return node.write(attempt(write, attempt));
  }

  private void passMinutes(int minutes) {
    for (long step = 0; step < minutes * 60L / AnswerClock.STEP.toSeconds(); step++) {
      node.nanos += AnswerClock.STEP.toNanos();
      node.write(put("clock", "e"));
    }
  }

  private String held() {
    return node.read(Requests.stat("k")).getError() == ErrorCode.OK ? node.stat("k").getEtag() : "";
  }

  private static void assertUnknown(Reply reply) {
    assertThat(reply)
        .returns(ErrorCode.OUTCOME_UNKNOWN, Reply::getError)
        .returns(Cause.REPEATED, Reply::getCause);
  }
}
