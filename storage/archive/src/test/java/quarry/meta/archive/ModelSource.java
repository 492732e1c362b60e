package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import quarry.meta.client.Cursor;
import quarry.meta.client.QuarryException;
import quarry.meta.follow.Source;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.ScanPosition;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.LogCursor;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.ScanPage;

/** Answers a copier from a model, in pages of two objects. */
final class ModelSource implements Source {
  private static final int PAGE_OBJECTS = 2;
  private static final Comparator<ByteString> ORDER =
      ByteString.unsignedLexicographicalComparator();

  /** Where each page that was served began. */
  final List<ByteString> pages = new ArrayList<>();

  /** May write to the model, or throw a {@link QuarryException} to fail the read. */
  Runnable beforeEachPage = () -> {};

  private final ModelCluster cluster;

  ModelSource(ModelCluster cluster) {
    this.cluster = cluster;
  }

  @Override
  public String clusterId() {
    return "model";
  }

  @Override
  public CompletableFuture<Reply> send(Request request) {
    try {
      return CompletableFuture.completedFuture(
          cluster.down ? Replies.unavailable("down") : answer(request));
    } catch (QuarryException e) {
      return CompletableFuture.completedFuture(Replies.error(e.code(), ""));
    }
  }

  private Reply answer(Request request) {
    if (request.hasOpenPin()) {
      LogCursor.Builder cursor = LogCursor.newBuilder().setHistoryId(cluster.historyId);
      ByteString split = ByteString.copyFromUtf8("logs-2");
      return Replies.ok(
          cluster.index(), Pin.newBuilder().addSplits(split).setCursor(cursor).build());
    } else if (request.hasScan()) {
      beforeEachPage.run();
      pages.add(request.getScan().getFrom());
      // Every other page comes from a replica that lags as far as the request allows.
      long lag = pages.size() % 2 * 5L;
      long index = Math.max(Math.max(1, request.getMinIndex()), cluster.index() - lag);
      index = Math.max(index, Math.min(cluster.trimmedThrough, cluster.index()));
      return Replies.ok(index, page(index, request.getScan()));
    }
    long after = request.getReadChanges().getAfterIndex();
    long hash = request.getReadChanges().getAfterHash();
    LogSource.Page page =
        cluster.changesAfter(
            new Cursor(
                clusterId(),
                request.getHistoryId(),
                after,
                hash != 0 ? hash : cluster.entries.get((int) after - 1).getHash()),
            true);
    return Replies.ok(page.nodeIndex(), page.changes());
  }

  private ScanPage page(long index, Scan range) {
    ScanPage.Builder page = ScanPage.newBuilder();
    for (BucketObjects object : cluster.stateAt(index).objects()) {
      ByteString position = ScanPosition.of(object.getBucket(), object.getObjects(0).getKey());
      if (!range.getTo().isEmpty() && ORDER.compare(position, range.getTo()) >= 0) {
        break;
      } else if (page.getBucketsCount() == PAGE_OBJECTS) {
        return page.setNext(position).build();
      } else if (ORDER.compare(position, range.getFrom()) >= 0) {
        page.addBuckets(object);
      }
    }
    return page.build();
  }
}
