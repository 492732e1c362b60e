package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.delete;
import static quarry.meta.namespace.Requests.deleteBucket;
import static quarry.meta.namespace.Requests.put;
import static quarry.meta.namespace.Requests.request;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.wire.ErrorCode;

/** Deletions whose search for an object takes seconds, as it does over many deleted rows. */
class SlowBucketDeletionTest {
  private final TestNode node = TestNode.with();

  @BeforeEach
  void cacheTheBucketsRows() {
    node.write(deleteBucket());
    node.write(Requests.createBucket());
  }

  @Test
  void itGivesUpAndItsRetryTakesTheFindingWithoutAnotherRead() {
    giveUpOnADeletion().forEach(Runnable::run);

    var retry = node.submit(request(deleteBucket()));

    assertThat(node.reads).isEmpty();
    node.settle();
    assertThat(retry.join().getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void aRetryWaitsForTheSearchThatIsUnderWay() {
    List<Runnable> hasRead = giveUpOnADeletion();

    var retry = node.submit(request(deleteBucket()));

    assertThat(node.reads).isEmpty();
    assertThat(retry).isNotDone();
    hasRead.forEach(Runnable::run);
    node.settle();
    assertThat(retry.join().getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void aSearchThatHangsIsMadeAgain() {
    giveUpOnADeletion();
    node.nanos += TimeUnit.SECONDS.toNanos(30);

    var retry = node.submit(request(deleteBucket()));
    node.settle();

    assertThat(retry).isCompletedWithValueMatching(reply -> reply.getError() == ErrorCode.OK);
  }

  @Test
  void aLongSearchIsRepeatedOnceAndOnlyTheFirstToEndCounts() {
    List<Runnable> first = giveUpOnADeletion();
    node.nanos += TimeUnit.SECONDS.toNanos(30);
    List<Runnable> second = giveUpOnADeletion();
    node.nanos += TimeUnit.SECONDS.toNanos(30);
    assertThat(second).hasSize(1);
    assertThat(giveUpOnADeletion()).isEmpty();

    var deletion = node.submit(request(deleteBucket()));
    first.forEach(Runnable::run);
    node.settle();
    assertThat(deletion).isCompletedWithValueMatching(reply -> reply.getError() == ErrorCode.OK);

    node.write(Requests.createBucket());
    node.write(put("k", "e"));
    second.forEach(Runnable::run);
    assertThat(node.write(deleteBucket()).getError()).isEqualTo(ErrorCode.BUCKET_NOT_EMPTY);
  }

  @Test
  void anObjectThatIsPutDuringTheSearchIsFound() {
    List<Runnable> hasRead = giveUpOnADeletion();
    node.write(put("k", "e"));
    hasRead.forEach(Runnable::run);

    assertThat(node.write(deleteBucket()).getError()).isEqualTo(ErrorCode.BUCKET_NOT_EMPTY);
  }

  @Test
  void anObjectThatIsPutAfterTheSearchIsFound() {
    giveUpOnADeletion().forEach(Runnable::run);
    node.write(put("k", "e"));

    assertThat(node.write(deleteBucket()).getError()).isEqualTo(ErrorCode.BUCKET_NOT_EMPTY);
  }

  @Test
  void anObjectThatWasNotYetAppliedWhenTheSearchBeganIsFound() {
    node.submit(request(put("k", "e")));
    node.finishReads();
    List<Runnable> hasRead = giveUpOnADeletion();
    node.settle();
    hasRead.forEach(Runnable::run);

    assertThat(node.write(deleteBucket()).getError()).isEqualTo(ErrorCode.BUCKET_NOT_EMPTY);
  }

  @Test
  void anObjectThatTheSearchMetAndThatWasThenDeletedDoesNotCount() {
    node.write(put("k", "e"));
    List<Runnable> hasRead = giveUpOnADeletion();
    node.write(delete("k"));
    hasRead.forEach(Runnable::run);

    assertThat(node.write(deleteBucket()).getError()).isEqualTo(ErrorCode.OK);
  }

  /** Returns what would tell the pipeline that the search has read. */
  private List<Runnable> giveUpOnADeletion() {
    var deletion = node.submit(request(deleteBucket()));
    List<Runnable> hasRead = node.readAndHold();
    node.nanos += TimeUnit.SECONDS.toNanos(1);
    node.pipeline.poll();
    assertThat(deletion).isDone();
    assertThat(deletion.join().getError()).isEqualTo(ErrorCode.UNAVAILABLE);
    return hasRead;
  }
}
