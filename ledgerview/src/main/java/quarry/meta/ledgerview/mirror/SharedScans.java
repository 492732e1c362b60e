package quarry.meta.ledgerview.mirror;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import quarry.meta.follow.Source;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Lets views that build at the same time read the namespace once, without tying them together.
 *
 * <p>A build's next request follows from its last reply, so builds that get the same replies make
 * the same requests. Recent replies are kept and given to whoever asks the same. A view that falls
 * further behind just reads for itself. An old page is as exact at its index as a new one.
 * Thread-safe.
 */
public final class SharedScans implements Source {
  /** 96 MiB of pages: what arrives while another view makes a long commit. */
  private static final int MAX_PAGES = 384;

  /** A later build must not begin at an index that may have left the log. */
  private static final long MAX_AGE_MS = 5000;

  private record Kept(CompletableFuture<Reply> reply, long sentAtMs) {
    boolean hasFailed() {
      return reply.isDone() && reply.join().getError() != ErrorCode.OK;
    }
  }

  private final Source source;
  private final LongSupplier clockMs;
  private final SequencedMap<Request, Kept> recent = new LinkedHashMap<>();

  public SharedScans(Source source, LongSupplier clockMs) {
    this.source = source;
    this.clockMs = clockMs;
  }

  @Override
  public String clusterId() {
    return source.clusterId();
  }

  @Override
  public CompletableFuture<Reply> send(Request request) {
    dropOld();
    // Outside the lock, since a read of changes may wait for a disk.
    return request.hasScan() || request.hasOpenPin() ? share(request) : source.send(request);
  }

  private synchronized void dropOld() {
    long nowMs = clockMs.getAsLong();
    while (recent.size() >= MAX_PAGES
        || (!recent.isEmpty() && nowMs - recent.firstEntry().getValue().sentAtMs > MAX_AGE_MS)) {
      recent.pollFirstEntry();
    }
  }

  private synchronized CompletableFuture<Reply> share(Request request) {
    Kept kept = recent.get(request);
    if (kept == null || kept.hasFailed()) {
      kept = new Kept(source.send(request), clockMs.getAsLong());
      recent.putLast(request, kept);
    }
    return kept.reply;
  }
}
