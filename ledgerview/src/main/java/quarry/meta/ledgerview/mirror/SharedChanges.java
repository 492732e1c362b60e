package quarry.meta.ledgerview.mirror;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import quarry.meta.follow.Source;
import quarry.meta.protocol.LogPosition;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Lets views read each page of the log once between them, without tying them together. Views that
 * ask for the same page at the same time share the request, and one that is a little behind gets a
 * page that was kept, which may begin before its cursor. One that is far behind reads for itself.
 * Committed entries never change, so a kept page is as good as a new one. A detached page may be of
 * another log, and is not kept. Thread-safe.
 */
public final class SharedChanges implements Source {
  /** About a second of a backlog: what one view reads while another commits. */
  private static final int MAX_BYTES = 64 << 20;

  /** Some seconds of the small pages of views that are caught up. */
  private static final int MAX_PAGES = 256;

  private record Page(Reply reply, long lastIndex) {}

  private final Source source;

  /** By the hash too: a detached stretch of a log refuses a request that has none. */
  private final Map<LogPosition, CompletableFuture<Reply>> inFlight = new HashMap<>();

  /** By the index that the page follows. */
  private final NavigableMap<Long, Page> kept = new TreeMap<>();

  private long keptBytes;
  private long sourceIndex;

  public SharedChanges(Source source) {
    this.source = source;
  }

  @Override
  public String clusterId() {
    return source.clusterId();
  }

  @Override
  public CompletableFuture<Reply> send(Request request) {
    // One that does not wait is a view's first, whose history the cluster has yet to check.
    return request.getReadChanges().getWaitMs() > 0 ? readChanges(request) : source.send(request);
  }

  private synchronized CompletableFuture<Reply> readChanges(Request request) {
    long after = request.getReadChanges().getAfterIndex();
    Map.Entry<Long, Page> nearest = kept.floorEntry(after);
    if (nearest != null && nearest.getValue().lastIndex > after) {
      // With its old index, the page would tell a view that is behind that it has caught up.
      return CompletableFuture.completedFuture(
          nearest.getValue().reply.toBuilder().setIndex(sourceIndex).build());
    }
    LogPosition cursor = LogPosition.ofHash(after, request.getReadChanges().getAfterHash());
    CompletableFuture<Reply> reply = inFlight.get(cursor);
    if (reply != null) {
      return reply;
    }
    reply = source.send(request).whenComplete((answer, _) -> onReply(cursor, answer));
    if (!reply.isDone()) {
      inFlight.put(cursor, reply);
    }
    return reply;
  }

  private synchronized void onReply(LogPosition cursor, Reply reply) {
    inFlight.remove(cursor);
    long after = cursor.index();
    long lastIndex =
        reply.getError() == ErrorCode.OK && !reply.getDetached() ? lastIndexOf(reply) : after;
    if (lastIndex <= after || kept.putIfAbsent(after, new Page(reply, lastIndex)) != null) {
      return;
    }
    sourceIndex = Math.max(sourceIndex, reply.getIndex());
    keptBytes += reply.getBody().size();
    while (keptBytes > MAX_BYTES || kept.size() > MAX_PAGES) {
      keptBytes -= kept.pollFirstEntry().getValue().reply.getBody().size();
    }
  }

  /** Steps over the entries, which each view parses on its own thread. */
  private static long lastIndexOf(Reply reply) {
    CodedInputStream page = reply.getBody().newCodedInput();
    try {
      for (int tag; (tag = page.readTag()) != 0; page.skipField(tag)) {
        if (WireFormat.getTagFieldNumber(tag) == ChangePage.LAST_INDEX_FIELD_NUMBER) {
          return page.readUInt64();
        }
      }
      return 0;
    } catch (IOException e) {
      throw new IllegalStateException("the cluster sent a malformed reply", e);
    }
  }
}
