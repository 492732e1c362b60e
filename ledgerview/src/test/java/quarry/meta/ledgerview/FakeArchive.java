package quarry.meta.ledgerview;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import quarry.meta.follow.History;
import quarry.meta.follow.WitnessedTime;
import quarry.meta.ledgerview.billing.LogArchive;
import quarry.meta.ledgerview.billing.UsageAtIndex;
import quarry.meta.ledgerview.mirror.RowChanges;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.ChangePage;

/** An archive of a fake cluster's log, with at most one gap. */
final class FakeArchive implements LogArchive {
  final List<WitnessedTime.Dispute> disputes = new ArrayList<>();
  private final FakeCluster cluster;

  // The entries after the first index and up to the second are lost.
  long gapFrom;
  long gapTo;

  /** It has nothing after this. */
  long endIndex = Long.MAX_VALUE;

  boolean unreadable;

  /** It tells its disputes only once this is done. */
  CompletableFuture<Boolean> hang = CompletableFuture.completedFuture(true);

  /** False while the base that follows the gap is unfinished. */
  boolean hasBase = true;

  FakeArchive(FakeCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public @Nullable ChangePage pageAfter(long index, History history) {
    requireReadable();
    long reach = Math.min(index < gapTo ? gapFrom : cluster.head(), endIndex);
    if (index >= reach) {
      return null;
    }
    return cluster.changePage(index, Math.min(reach, index + 5));
  }

  @Override
  public long endIndex() {
    return Math.min(endIndex, cluster.head());
  }

  @Override
  public @Nullable UsageAtIndex usageAfterGap(long index) {
    if (!hasBase || index < gapFrom || index >= gapTo) {
      return null;
    }
    RowChanges totals = new RowChanges(new BucketUsage());
    for (ChangeEntry entry : cluster.changePage(0, gapTo).getEntriesList()) {
      entry.getChangesList().forEach(totals::apply);
    }
    return new UsageAtIndex(gapTo, new History(cluster.historyId, 0), totals.drain());
  }

  @Override
  public CompletableFuture<List<WitnessedTime.Dispute>> disputes() {
    return hang.thenApply(
        _ -> {
          requireReadable();
          return disputes;
        });
  }

  private void requireReadable() {
    if (unreadable) {
      throw new UncheckedIOException(new IOException("the archive's disk is gone"));
    }
  }
}
