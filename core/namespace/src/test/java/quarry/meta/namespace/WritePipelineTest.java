package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.meta.namespace.Requests.delete;
import static quarry.meta.namespace.Requests.deleteBucket;
import static quarry.meta.namespace.Requests.put;
import static quarry.meta.namespace.Requests.putIfAbsent;
import static quarry.meta.namespace.Requests.putOf;
import static quarry.meta.namespace.Requests.request;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.namespace.write.op.ResetTimeOp;
import quarry.meta.protocol.TimeReset;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.WriteResult;

class WritePipelineTest {
  /** Four held keys, three sessions, four answers each and six in all. */
  private static final WriteLimits TIGHT =
      new WriteLimits(4, 1 << 20, 1 << 20, 1, 3, 4, 6, Duration.ofSeconds(10), 9999);

  private final TestNode node = TestNode.with();

  @Test
  void aPendingEffectOutlivesItsApplyWhileAnOlderReadIsUndecided() {
    var first = node.submit(request(putIfAbsent("k", "first")));
    var second = node.submit(request(putIfAbsent("k", "second")));
    node.reads.removeLast().run();
    Runnable secondHasRead = node.completions.removeLast();
    node.settle();

    secondHasRead.run();
    node.settle();

    assertThat(first.join().getError()).isEqualTo(ErrorCode.OK);
    assertThat(second.join().getError()).isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(node.stat("k").getEtag()).isEqualTo("first");
  }

  @Test
  void aRefusalWaitsForItsCommit() {
    var refused = node.submit(request(Requests.createBucket()));
    node.finishReads();
    assertThat(refused).isNotDone();

    node.commitOne();

    assertThat(refused.join().getError()).isEqualTo(ErrorCode.BUCKET_ALREADY_EXISTS);
    assertThat(refused.join().getIndex()).isEqualTo(node.log.size());
  }

  @Test
  void deletingABucketSeesPendingPutsAndDeletes() {
    TestNode full = TestNode.with("a", "b", "c");
    List<CompletableFuture<Reply>> replies =
        Stream.of(
                delete("a"),
                delete("b"),
                deleteBucket(),
                delete("c"),
                put("d", "e"),
                deleteBucket(),
                delete("d"),
                deleteBucket(),
                put("e", "e"))
            .map(write -> full.submit(request(write)))
            .toList();
    full.settle();

    assertThat(Stream.of(2, 5, 7, 8).map(i -> replies.get(i).join().getError()))
        .containsExactly(
            ErrorCode.BUCKET_NOT_EMPTY,
            ErrorCode.BUCKET_NOT_EMPTY,
            ErrorCode.OK,
            ErrorCode.NO_SUCH_BUCKET);
  }

  @Test
  void aRefusedBatchChangesNothingAndNamesTheOperation() {
    Batch.Builder batch =
        Batch.newBuilder()
            .addOps(BatchOp.newBuilder().setPut(putOf("a", "e")))
            .addOps(BatchOp.newBuilder().setPut(putOf("b", "e").setIfMatch("x")));

    Reply reply = node.write(Requests.write().setBatch(batch));

    assertThat(reply.getError()).isEqualTo(ErrorCode.NO_SUCH_KEY);
    assertThat(reply.getMessage()).startsWith("ops[1]");
    assertThat(node.namespace.totals().objects()).isZero();
  }

  @Test
  void aRetryOfAPendingWriteWaitsForItAndGetsItsReply() {
    Request write = request(putIfAbsent("k", "e"), node.openSession(), 1, 1);
    var first = node.submit(write);
    node.finishReads();
    var retry = node.submit(write);
    node.finishReads();
    assertThat(retry).isNotDone();

    node.settle();

    assertThat(first.join().getError()).isEqualTo(ErrorCode.OK);
    assertThat(retry.join()).isEqualTo(first.join());
  }

  @Test
  void repliesSurviveRestartsOnEitherSideOfAJournalFold() {
    Request early = request(putIfAbsent("k", "e"), node.openSession(), 1, 1);
    Reply reply = node.write(early);
    long busy = node.openSession();
    for (int i = 1; i <= 2500; i++) {
      Request latest = request(putIfAbsent("k" + i, "e"), busy, i, i);
      Reply latestReply = node.write(latest);
      if (i % 250 == 0 || (i > 1015 && i < 1030)) {
        node.namespace.requestFlush();
        node.crashAndLead(0);
        assertThat(node.write(early)).isEqualTo(reply);
        assertThat(node.write(latest)).isEqualTo(latestReply);
      }
    }
  }

  @Test
  void aSettledWriteIsNeverDecidedAgain() {
    long session = node.openSession();
    node.write(request(put("k", "one"), session, 1, 1));
    node.write(request(put("k", "two"), session, 2, 2));

    assertThat(node.write(request(put("k", "one"), session, 1, 1)).getError())
        .isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(node.stat("k").getEtag()).isEqualTo("two");
  }

  @Test
  void steppingDownSaysWhichWritesMayHaveHappened() {
    var proposed = node.submit(request(put("a", "e")));
    node.finishReads();
    var unread = node.submit(request(put("b", "e")));

    node.pipeline.stepDown();

    assertThat(proposed.join().getError()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(unread.join().getError()).isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(node.write(put("c", "e")).getError()).isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(node.namespace.totals().objects()).isEqualTo(1);
  }

  @Test
  void anIdleSessionExpiresOnEveryReplica() {
    Request write = request(put("k", "e"), node.openSession(), 1, 1);
    node.write(write);
    node.nanos += WriteLimits.DEFAULT.sessionIdle().toNanos() + 1;
    node.write(delete("k"));
    node.crashAndLead(0);

    assertThat(node.write(write).getError()).isEqualTo(ErrorCode.SESSION_EXPIRED);
    assertThat(node.namespace.totals().objects()).isZero();
  }

  @Test
  void theLongestIdleSessionMakesRoom() {
    TestNode tight = tightNode();
    long[] ids = {tight.openSession(), tight.openSession(), tight.openSession()};
    tight.write(request(put("k", "e"), ids[0], 1, 1));
    tight.openSession();

    assertThat(Arrays.stream(ids).mapToObj(id -> tight.write(request(put("k", "e"), id, 2, 1))))
        .extracting(Reply::getError)
        .containsExactly(ErrorCode.OK, ErrorCode.SESSION_EXPIRED, ErrorCode.OK);
  }

  @Test
  void aFullSessionIsRefusedUntilItSettles() {
    TestNode tight = tightNode();
    long id = tight.openSession();
    IntStream.rangeClosed(1, 4).forEach(i -> tight.write(request(put("k", "e"), id, i, 1)));

    assertThat(tight.write(request(put("k", "e"), id, 5, 1)).getError())
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(tight.write(request(put("k", "e"), id, 5, 2)).getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void overloadIsRefusedAtOnceAndPasses() {
    TestNode tight = tightNode();
    IntStream.range(0, 4).forEach(i -> tight.submit(request(put("k" + i, "e"))));

    assertThat(tight.submit(request(put("k", "e"))))
        .isCompletedWithValueMatching(reply -> reply.getError() == ErrorCode.UNAVAILABLE);
    tight.settle();
    assertThat(tight.write(put("k", "e")).getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void shortBatchesOfLargeRecordsAreRefusedOnceTheyFillTheLeadersMemoryButTheFirstGoesOn() {
    TestNode large =
        new TestNode(
            new WriteLimits(9999, 400_000, 1 << 20, 4, 3, 4, 6, Duration.ofDays(1), 9999), 0);
    large.write(Requests.createBucket());
    Batch.Builder[] batches = {Batch.newBuilder(), Batch.newBuilder()};
    for (int i = 0; i < 200; i++) {
      Put.Builder put = putOf("k" + i, "e");
      put.getRecordBuilder().setBody(Requests.utf8("x".repeat(4096)));
      large.write(Requests.write().setPut(put));
      batches[i % 2].addOpsBuilder().getDeleteBuilder().setKey(Requests.utf8("k" + i));
    }
    var first = large.submit(request(Requests.write().setBatch(batches[0])));
    var second = large.submit(request(Requests.write().setBatch(batches[1])));
    large.settle();

    assertThat(first.join().getError()).isEqualTo(ErrorCode.OK);
    assertThat(second.join().getError()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(large.namespace.totals().objects()).isEqualTo(100);
    assertThat(large.write(Requests.write().setBatch(batches[1])).getError())
        .isEqualTo(ErrorCode.OK);
  }

  @Test
  void timesNeverFallUnlessTheCallerKeepsItsOwn() {
    node.wallMillis = 5;
    node.write(put("now", "e"));
    Put.Builder imported = putOf("old", "e").setKeepModified(true);
    imported.getRecordBuilder().setModifiedMs(-7);
    Reply reply = node.write(Requests.write().setPut(imported));

    assertThat(node.stat("now").getModifiedMs()).isEqualTo(1_000);
    assertThat(node.stat("old").getModifiedMs()).isEqualTo(-7);
    assertThat(Requests.body(reply, WriteResult.parser()).getModifiedMs()).isEqualTo(-7);
  }

  @Test
  void onlyAResetThatAMajorityOfClocksBacksTakesTheTimeBack() {
    node.wallMillis = 5;
    node.clocksAgree = false;
    assertThat(node.run(new ResetTimeOp()).getError()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(node.namespace.totals().timeMs()).isEqualTo(1_000);

    node.clocksAgree = true;
    node.pipeline.submit(request(Requests.createBucket().setBucket("before")), _ -> {});
    assertThat(node.run(new ResetTimeOp()).getMessage()).contains("to 1970-01-01T00:00:00.005Z");
    node.flushAndRestart();
    node.write(put("k", "e"));
    assertThat(node.stat("k").getModifiedMs()).isEqualTo(5);
  }

  @Test
  void everyResetIsKeptAmongTheSettingsThatAPinGives() {
    for (long wallMillis : new long[] {500, 5}) {
      node.wallMillis = wallMillis;
      node.run(new ResetTimeOp());
    }
    node.flushAndRestart();

    assertThat(TimeReset.in(node.namespace.settings().ofData()))
        .containsExactly(new TimeReset(1_000, 500), new TimeReset(500, 5));
  }

  @Test
  void aRepeatedPayloadStopsTheReplica() {
    List<LoggedPayload> repeat = List.of(new LoggedPayload(2, node.log.getFirst().bytes()));
    assertThatThrownBy(() -> node.namespace.apply(repeat, 2, new byte[0]))
        .isInstanceOf(IllegalStateException.class);
  }

  private static TestNode tightNode() {
    TestNode tight = new TestNode(TIGHT, 1 << 20);
    tight.write(Requests.createBucket());
    return tight;
  }
}
