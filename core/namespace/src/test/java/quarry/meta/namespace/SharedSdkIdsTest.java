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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.namespace.state.AnswerClock;
import quarry.meta.protocol.IdempotencyKeys;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.BeginMigration;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.RecordTest;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.SdkAttempt;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/**
 * Forked processes give different calls one id. A write with such an id succeeds only if it is
 * applied now or its effect is in place, and no call takes effect twice.
 */
class SharedSdkIdsTest {
  private final TestNode node = TestNode.with("k", "source");

  /** Each attempt is signed a second after the last. */
  private long now;

  static Stream<Write.Builder> unconditionalWrites() {
    Batch.Builder deletes =
        Batch.newBuilder().addOps(BatchOp.newBuilder().setDelete(delete("k").getDelete()));
    return Stream.of(put("k", "mine"), delete("k"), copy(), Requests.write().setBatch(deletes));
  }

  @ParameterizedTest
  @MethodSource("unconditionalWrites")
  void everyFirstAttemptIsApplied(Write.Builder write) {
    for (int worker = 0; worker < 3; worker++) {
      node.write(put("k", "between"));

      assertThat(send(write, FIRST_ATTEMPT).getError()).isEqualTo(ErrorCode.OK);
      assertThat(held()).isNotEqualTo("between");
    }
  }

  @ParameterizedTest
  @MethodSource("unconditionalWrites")
  void aRetryGetsTheAnswerOnlyWhileItsEffectIsInPlace(Write.Builder write) {
    Reply first = send(write, FIRST_ATTEMPT);
    assertThat(send(write, LATER_ATTEMPT)).isEqualTo(first);
    assertThat(send(write, LATER_ATTEMPT)).isEqualTo(first);

    node.write(put("k", "later"));

    assertUnknown(send(write, LATER_ATTEMPT));
    assertUnknown(send(write, SdkAttempt.UNNUMBERED_ATTEMPT));
    assertThat(held()).isEqualTo("later");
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

  @ParameterizedTest
  @MethodSource("unconditionalWrites")
  void aProxysResendChangesNothingAndHoldsUpNoLaterCall(Write.Builder write) {
    Request resent = attempt(write, FIRST_ATTEMPT);
    Reply first = node.write(resent);
    assertThat(node.write(resent)).isEqualTo(first);

    for (int worker = 0; worker < 2; worker++) {
      node.write(put("k", "later"));
      node.flushAndRestart();

      assertUnknown(node.write(resent));
      assertThat(held()).isEqualTo("later");
      assertThat(send(write, FIRST_ATTEMPT).getError()).isEqualTo(ErrorCode.OK);
    }
  }

  /** The workers of a pool all write one marker, each under the ids that the others use too. */
  @Test
  void anEqualWriteByAnotherCallLeavesTheEffectInPlace() {
    for (Write.Builder write : List.of(put("k", "marker"), copy())) {
      Request twin = attempt(write, FIRST_ATTEMPT);
      Reply first = node.write(twin);
      node.write(write);
      long version = node.stat("k").getVersion();

      for (Reply again : List.of(node.write(twin), send(write, LATER_ATTEMPT))) {
        assertThat(again.getError()).isEqualTo(ErrorCode.OK);
        assertThat(again).isEqualTo(first);
      }
      assertThat(node.stat("k").getVersion()).isEqualTo(version);
    }
  }

  @Test
  void noAttemptRestampsAnObjectThatWasReplacedAndMadeAgain() {
    for (Write.Builder write : List.of(put("k", "marker"), copy())) {
      Request twin = attempt(write, FIRST_ATTEMPT);
      node.write(twin);
      node.write(put("k", "between"));
      node.write(write);
      long version = node.stat("k").getVersion();

      assertUnknown(node.write(twin));
      assertUnknown(send(write, LATER_ATTEMPT));
      assertThat(node.stat("k").getVersion()).isEqualTo(version);
    }
  }

  @Test
  void aRetryIsUnknownAfterItsObjectWasRenamedAwayAndBack() {
    send(put("k", "mine"), SdkAttempt.UNNUMBERED_ATTEMPT);
    node.write(Requests.write().setRename(Rename.newBuilder().setKey(utf8("k")).setTo(utf8("j"))));
    node.write(Requests.write().setRename(Rename.newBuilder().setKey(utf8("j")).setTo(utf8("k"))));

    assertUnknown(send(put("k", "mine"), SdkAttempt.UNNUMBERED_ATTEMPT));
  }

  /** A read at the first answer's index or later could show what lay between. */
  @ParameterizedTest
  @MethodSource("unconditionalWrites")
  void anEffectThatWasUndoneAndMadeAgainIsNotInPlace(Write.Builder write) {
    Request twin = attempt(write, FIRST_ATTEMPT);
    node.write(twin);
    node.write(put("k", "between"));
    node.write(write);

    assertUnknown(node.write(twin));

    Reply ofLaterCall = send(write, FIRST_ATTEMPT);
    assertThat(send(write, LATER_ATTEMPT))
        .isEqualTo(ofLaterCall)
        .returns(ErrorCode.OK, Reply::getError);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/forked-workers-equal-write-is-skipped.md",
      withExceptions = AssertionError.class)
  void aNewLeaderKnowsThatAnEffectWasUndoneAndMadeAgain() {
    Request twin = attempt(put("k", "marker"), FIRST_ATTEMPT);
    node.write(twin);
    node.write(put("k", "between"));
    node.write(put("k", "marker"));
    node.flushAndRestart();

    assertUnknown(node.write(twin));
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/forked-workers-equal-write-is-skipped.md",
      withExceptions = AssertionError.class)
  void aTwinsAcknowledgedPutHasANewVersion() {
    Request twin = attempt(put("k", "marker"), FIRST_ATTEMPT);
    node.write(twin);
    long version = node.stat("k").getVersion();

    boolean succeeded = node.write(twin).getError() == ErrorCode.OK;

    assertThat(node.stat("k").getVersion() > version).isEqualTo(succeeded);
  }

  @ParameterizedTest
  @MethodSource("unconditionalWrites")
  void aTwinsAnswerOutlastsTheFirstCalls(Write.Builder write) {
    send(write, FIRST_ATTEMPT);
    passMinutes(27);
    Request held = attempt(write, FIRST_ATTEMPT);
    Reply answer = send(write, LATER_ATTEMPT);
    passMinutes(15);
    node.flushAndRestart();

    assertThat(send(write, LATER_ATTEMPT)).isEqualTo(answer);
    node.write(put("k", "later"));
    assertUnknown(node.write(held));
    assertThat(node.audit()).isEqualTo(Audit.Verdict.MATCHES);
  }

  @Test
  void firstAttemptsDoNotProlongWhatARetryHoldsUp() {
    send(put("k", "mine"), LATER_ATTEMPT);
    node.write(put("k", "later"));
    for (int minute = 0; minute < 30; minute += 5) {
      assertUnknown(send(put("k", "mine"), FIRST_ATTEMPT));
      passMinutes(5);
    }

    assertThat(send(put("k", "mine"), FIRST_ATTEMPT).getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/retries-hold-up-a-write-for-good.md",
      withExceptions = AssertionError.class)
  void workersThatRetryDoNotProlongWhatARetryHoldsUp() {
    send(put("k", "mine"), LATER_ATTEMPT);
    for (int minute = 0; minute < 60; minute += 10) {
      node.write(put("k", "later"));
      if (send(put("k", "mine"), FIRST_ATTEMPT).getError() != ErrorCode.OK) {
        send(put("k", "mine"), LATER_ATTEMPT);
      }
      passMinutes(10);
    }

    assertThat(held()).isEqualTo("mine");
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
  void aResendIsNeitherDeniedItsWinNorWinsAfterItsRefusal() {
    Request winner = attempt(putIfAbsent("lock", "same"), FIRST_ATTEMPT);
    Request loser = attempt(putIfAbsent("lock", "same"), FIRST_ATTEMPT);
    node.write(winner);
    assertThat(node.write(loser).getError()).isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertUnknown(node.write(winner));

    node.write(delete("lock"));

    assertUnknown(node.write(loser));
  }

  /** Calls share seconds, and their attempts come in any order, any number of times. */
  @Test
  void noCallTakesEffectTwiceOrSucceedsWithoutAnEffect() {
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      String etag = "seed" + seed;
      long[] signedAt = random.longs(4, 1, 4).toArray();
      Set<Integer> applied = new HashSet<>();
      for (int step = 0; step < 8; step++) {
        int call = random.nextInt(signedAt.length);
        boolean isRetry = random.nextInt(5) == 0;
        Request.Builder sent =
            attempt(put("k", etag), isRetry ? LATER_ATTEMPT : FIRST_ATTEMPT).toBuilder();
        sent.getIdempotencyBuilder().setSignedAt(isRetry ? random.nextLong(1, 6) : signedAt[call]);
        node.write(put("k", "between"));

        boolean succeeded = node.write(sent.build()).getError() == ErrorCode.OK;

        assertThat(held()).as(etag).isEqualTo(succeeded ? etag : "between");
        assertThat(!succeeded || applied.add(call)).as(etag).isTrue();
      }
    }
  }

  @Test
  void nobodyWinsALockThroughAnotherCallsAnswerOrIsDeniedItsOwnWin() {
    Write.Builder lock = putIfAbsent("lock", "same");

    assertThat(send(lock, FIRST_ATTEMPT).getError()).isEqualTo(ErrorCode.OK);
    assertThat(send(lock, FIRST_ATTEMPT).getError()).isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertUnknown(send(lock, LATER_ATTEMPT));
  }

  @Test
  void aRefusalIsRepeatedOnlyWhileItIsTrue() {
    Write.Builder lock = putIfAbsent("k", "mine");
    Reply first = send(lock, FIRST_ATTEMPT);
    assertThat(send(lock, LATER_ATTEMPT)).isEqualTo(first);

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
  void workersMakeAndDeleteABucketInTurn() {
    Write.Builder create = createBucket().setBucket("passing");
    Write.Builder remove = deleteBucket().setBucket("passing");
    long index = 0;
    for (Write.Builder write : List.of(create, remove, create, remove)) {
      Reply reply = send(write, FIRST_ATTEMPT);
      assertThat(reply.getError()).isEqualTo(ErrorCode.OK);
      assertThat(reply.getIndex()).isGreaterThan(index);
      index = reply.getIndex();
    }

    assertUnknown(send(create, LATER_ATTEMPT));
  }

  @Test
  void anAnswerOutlastsTheEntryOfTheOneThatItReplaced() {
    Write.Builder write = put("k", "mine");
    CompletableFuture<Reply> first = node.submit(attempt(write, FIRST_ATTEMPT));
    node.finishReads();
    node.commitOne();
    CompletableFuture<Reply> second = node.submit(attempt(write, FIRST_ATTEMPT));
    node.finishReads();
    node.apply(1);
    node.pipeline.poll();
    CompletableFuture<Reply> retry = node.submit(attempt(write, LATER_ATTEMPT));
    node.finishReads();
    node.settle();

    assertThat(retry.join()).isEqualTo(second.join()).isNotEqualTo(first.join());
  }

  @Test
  void aLateOriginalChangesNothingAfterARetryThroughTheFourthRelease() {
    send(put("k", "mine"), SdkAttempt.UNNUMBERED_ATTEMPT);
    node.write(put("k", "between"));

    assertUnknown(send(put("k", "mine"), FIRST_ATTEMPT));
    assertThat(held()).isEqualTo("between");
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

  private Request attempt(Write.Builder write, SdkAttempt attempt) {
    return Requests.request(write).toBuilder()
        .setIdempotency(
            IdempotencyKeys.ofInvocation("inherited", attempt, ++now, write.build(), ""))
        .build();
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
        .returns(ErrorCode.INTERNAL, Reply::getError)
        .returns(Cause.REPEATED, Reply::getCause);
  }
}
