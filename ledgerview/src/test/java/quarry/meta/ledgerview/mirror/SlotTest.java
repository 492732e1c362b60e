package quarry.meta.ledgerview.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quarry.meta.follow.History;
import quarry.meta.follow.ScanProgress;
import quarry.meta.follow.Source;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.mirror.PendingBatch.Batch;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** A commit has failed while a build applied its deferred changes, which moves no position. */
class SlotTest {
  private static final Source SILENT =
      new Source() {
        @Override
        public String clusterId() {
          return "cluster-a";
        }

        @Override
        public CompletableFuture<Reply> send(Request request) {
          return new CompletableFuture<>();
        }
      };

  private final Slot slot = new Slot();

  @Test
  void aBatchThatWasNotStoredIsSentAgain() {
    Batch batch = failCommit(at(1), at(2));
    slot.align(at(1), 0);

    assertThat(slot.updater()).isNotNull();
    assertThat(slot.unconfirmed()).isEqualTo(batch);
  }

  @Test
  void oneThatWasStoredIsNot() {
    failCommit(at(1), at(2));
    slot.align(at(2), 0);

    assertThat(slot.updater()).isNotNull();
    assertThat(slot.unconfirmed()).isNull();
  }

  @Test
  void theBuildIsGivenUpIfNothingTells() {
    failCommit(at(1), at(1));
    slot.align(at(1), 0);

    assertThat(slot.updater()).isNull();
  }

  private Batch failCommit(Generation before, Generation next) {
    Pacing pacing = new Pacing(20, 100, 4);
    slot.start(
        new GenerationUpdater(new BucketUsage(), new SourceReader(SILENT), pacing, next, null));
    ViewRow row = new ViewRow(List.of("logs", "STANDARD"), List.of(1L, 1L));
    Batch batch = new Batch(before, next, List.of(row), 0, 1);
    slot.setUnconfirmed(batch);
    slot.doubt();
    return batch;
  }

  private static Generation at(long committedAtMs) {
    ScanProgress scan = new ScanProgress(ScanProgress.START.unread(), 5, 5);
    return new Generation(
        2, false, "", 0, History.UNKNOWN, scan, new Generation.Freshness(9, 0, committedAtMs));
  }
}
