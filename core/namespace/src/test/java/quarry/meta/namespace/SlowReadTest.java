package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.put;
import static quarry.meta.namespace.Requests.putIfAbsent;
import static quarry.meta.namespace.Requests.request;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Reply;

/** Which writes wait for one whose read is slow. */
class SlowReadTest {
  private final TestNode node = TestNode.with();

  @Test
  void everyMissingRowHasATaskOfItsOwn() {
    Batch.Builder batch = Batch.newBuilder();
    IntStream.range(0, 5).forEach(i -> batch.addOpsBuilder().setPut(Requests.putOf("b" + i, "e")));
    node.pipeline.submit(request(Requests.write().setBatch(batch)), _ -> {});
    IntStream.range(0, 40).forEach(i -> node.pipeline.submit(request(put("k" + i, "e")), _ -> {}));

    node.pipeline.poll();

    assertThat(node.reads).hasSize(45);
  }

  @Test
  void rowsThatShareATaskComeBackEachByItself() {
    node.rowsPerRead = 3;
    List<Reply> replies = new ArrayList<>();
    List.of("slow", "declined", "quick")
        .forEach(key -> node.pipeline.submit(request(put(key, "e")), replies::add));
    node.pipeline.poll();
    assertThat(node.reads).hasSize(1);
    assertThat(node.pipeline.backlog()).isEqualTo(3);
    node.reads.removeFirst().run();
    assertThat(node.reads).as("for the row that was declined").hasSize(1);
    List<Runnable> hasRead = node.readAndHold();

    finish(hasRead.subList(0, 1));
    assertThat(replies).hasSize(1);
    assertThat(node.stat("quick").getEtag()).isEqualTo("e");

    finish(hasRead.subList(1, hasRead.size()));
    assertThat(replies).hasSize(3).allMatch(reply -> reply.getError() == ErrorCode.OK);
    assertThat(node.pipeline.backlog()).isZero();
  }

  @Test
  void aBatchIsDecidedOnlyOnceAllItsRowsAreRead() {
    TestNode cold = new TestNode(WriteLimits.DEFAULT, 0);
    cold.write(Requests.createBucket());
    cold.write(put("k0", "old"));
    cold.flushAndRestart();
    cold.write(put("caches the bucket", "e"));
    Batch.Builder batch = Batch.newBuilder();
    IntStream.range(0, 5)
        .forEach(i -> batch.addOpsBuilder().setPut(Requests.putOf("k" + i, "e").setIfAbsent(true)));
    var reply = cold.submit(request(Requests.write().setBatch(batch)));
    assertThat(cold.reads).hasSize(5);

    Runnable slowest = cold.reads.removeFirst();
    cold.settle();
    assertThat(reply).isNotDone();
    slowest.run();
    cold.settle();

    assertThat(reply.join().getError()).isEqualTo(ErrorCode.PRECONDITION_FAILED);
  }

  @Test
  void aWriteWhoseRowsAreCachedStillWaitsForAnEarlierOneToItsKey() {
    node.write(put("cached", "old"));
    Rename.Builder away =
        Rename.newBuilder().setKey(Requests.utf8("cached")).setTo(Requests.utf8("unread"));
    var slow = node.submit(request(Requests.write().setRename(away)));
    List<Runnable> hasRead = node.readAndHold();
    var late = node.submit(request(putIfAbsent("cached", "new")));
    node.settle();
    assertThat(late).isNotDone();

    finish(hasRead);

    assertThat(slow.join().getError()).isEqualTo(ErrorCode.OK);
    assertThat(late.join().getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void writesToOtherKeysPassIt() {
    var slow = node.submit(request(put("slow", "e")));
    List<Runnable> hasRead = node.readAndHold();

    assertThat(node.write(put("other", "e")).getError()).isEqualTo(ErrorCode.OK);
    assertThat(node.write(Requests.createBucket().setBucket("another")).getError())
        .isEqualTo(ErrorCode.OK);
    assertThat(slow).isNotDone();

    finish(hasRead);
    assertThat(slow.join().getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void writesToItsKeyWaitAndSoDoThoseThatShareAKeyWithThem() {
    var slow = node.submit(request(putIfAbsent("a", "slow")));
    List<Runnable> hasRead = node.readAndHold();
    Rename.Builder aToB = Rename.newBuilder().setKey(Requests.utf8("a")).setTo(Requests.utf8("b"));
    var rename = node.submit(request(Requests.write().setRename(aToB)));
    var late = node.submit(request(putIfAbsent("b", "late")));
    node.settle();
    assertThat(List.of(slow, rename, late)).noneMatch(reply -> reply.isDone());

    finish(hasRead);

    assertThat(late.join().getError()).isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(node.stat("b").getEtag()).isEqualTo("slow");
  }

  @Test
  void theDeletionOfItsBucketWaits() {
    node.submit(request(put("slow", "e")));
    List<Runnable> hasRead = node.readAndHold();
    var deletion = node.submit(request(Requests.deleteBucket()));
    node.settle();

    finish(hasRead);

    assertThat(deletion.join().getError()).isEqualTo(ErrorCode.BUCKET_NOT_EMPTY);
  }

  @Test
  void aSlowDeletionOfABucketHoldsUpThatBucketAlone() {
    node.write(put("first", "e"));
    node.write(put("second", "e"));
    node.write(put("third", "e"));
    var deletion = node.submit(request(Requests.deleteBucket()));
    List<Runnable> hasRead = node.readAndHold();
    var first = node.submit(request(Requests.delete("first")));
    node.submit(request(Requests.delete("second")));

    assertThat(node.write(Requests.createBucket().setBucket("another")).getError())
        .isEqualTo(ErrorCode.OK);
    assertThat(first).isNotDone();

    finish(hasRead);
    assertThat(deletion.join().getError()).isEqualTo(ErrorCode.BUCKET_NOT_EMPTY);
  }

  @Test
  void aLeaderThatStepsDownAnswersItAndThoseBehindIt() {
    var slow = node.submit(request(put("k", "slow")));
    var behind = node.submit(request(put("k", "behind")));

    node.pipeline.stepDown();

    assertThat(List.of(slow.join().getError(), behind.join().getError()))
        .containsOnly(ErrorCode.NOT_LEADER);
  }

  @Test
  void aWriteWhoseReadHangsIsRefusedAndStaysSoIfTheReadEnds() {
    var hung = node.submit(request(put("k", "hung")));
    List<Runnable> hasRead = node.readAndHold();
    var behind = node.submit(request(putIfAbsent("k", "behind")));
    node.settle();

    node.nanos += TimeUnit.SECONDS.toNanos(10);
    node.pipeline.poll();
    node.settle();

    assertThat(List.of(hung, behind)).allMatch(reply -> reply.isDone());
    assertThat(hung.join().getError()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(behind.join().getError()).isEqualTo(ErrorCode.OK);
    finish(hasRead);
    assertThat(node.stat("k").getEtag()).isEqualTo("behind");
  }

  private void finish(List<Runnable> hasRead) {
    hasRead.forEach(Runnable::run);
    node.settle();
  }
}
