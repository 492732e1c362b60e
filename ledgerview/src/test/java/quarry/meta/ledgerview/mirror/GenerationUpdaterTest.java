package quarry.meta.ledgerview.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quarry.meta.follow.History;
import quarry.meta.follow.Source;
import quarry.meta.follow.SourceReader;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.LogCursor;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

class GenerationUpdaterTest {
  /** Gives one entry in each page, and is always three entries further. */
  private static final class BusyLog implements Source {
    @Override
    public String clusterId() {
      return "c";
    }

    @Override
    public CompletableFuture<Reply> send(Request request) {
      long index = request.getReadChanges().getAfterIndex() + 1;
      return CompletableFuture.completedFuture(
          Replies.ok(
              index + 3,
              ChangePage.newBuilder()
                  .addEntries(ChangeEntry.newBuilder().setIndex(index))
                  .setLastIndex(index)
                  .setCursor(LogCursor.newBuilder().setHash(31 * index))
                  .build()));
    }
  }

  @Test
  void aBatchEndsWhereTheLogDidWhenItBeganThoughTheLogGrows() {
    BucketUsage view = new BucketUsage();
    Generation stored =
        new Generation(
            1,
            true,
            view.definition(),
            10,
            History.UNKNOWN,
            null,
            new Generation.Freshness(0, 0, 0));
    GenerationUpdater updater =
        new GenerationUpdater(
            view, new SourceReader(new BusyLog()), Pacing.of(view.table(), true), stored, null);

    for (long end : new long[] {14, 18}) {
      for (int steps = 0; steps < 100 && !updater.isDue(0); steps++) {
        updater.advance(0, 0);
      }
      assertThat(updater.takeBatch(0, 0).next().index()).isEqualTo(end);
    }
  }
}
