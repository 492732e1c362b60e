package quarry.meta.ledgerview.mirror;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.follow.Source;
import quarry.meta.protocol.LogPosition;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Lets views read each page of the log once between them, without tying them together. Views that
 * ask for the same page at the same time share the request. One that is behind gets the pages that
 * were kept, joined into a full one, which may begin before its cursor. Committed entries never
 * change, so a kept page is as good as a new one. A detached page may be of another log, and is not
 * kept.
 *
 * <p>The newest pages stay in memory. Older ones go to the spool while a {@link #newHold hold}
 * needs them. So beside a {@link LogTail}, a view's database may take longer than the nodes keep
 * their logs. Thread-safe.
 */
public final class SharedChanges implements Source {
  /** About a second of a backlog: what one view reads while another commits. */
  private static final int MAX_BYTES = 64 << 20;

  /** Some seconds of the small pages of views that are caught up. */
  private static final int MAX_PAGES = 256;

  /** Pages are joined until they are as long as a node's. */
  private static final int JOINED_BYTES = 256 << 10;

  private final Source source;
  private final PageSpool spool;
  private final List<AtomicLong> holds = new CopyOnWriteArrayList<>();

  /** By the hash too: a detached stretch of a log refuses a request that has none. */
  private final Map<LogPosition, CompletableFuture<Reply>> inFlight = new HashMap<>();

  private final PageMap<KeptPage> kept = new PageMap<>(KeptPage::span);
  private long keptBytes;
  private volatile long sourceIndex;

  public SharedChanges(Source source, PageSpool spool) {
    this.source = source;
    this.spool = spool;
  }

  /** Keeps the entries after the index that the result was last given; at first, all of them. */
  public LongConsumer newHold() {
    AtomicLong hold = new AtomicLong();
    holds.add(hold);
    return hold::set;
  }

  @Override
  public String clusterId() {
    return source.clusterId();
  }

  /** It may wait for the spool's disk, which the client's thread never does. */
  @Override
  public CompletableFuture<Reply> send(Request request) {
    ReadChanges read = request.getReadChanges();
    if (!request.hasReadChanges() || read.getIncludeDetached()) {
      return source.send(request);
    }
    makeRoom();
    LogPosition cursor = LogPosition.ofHash(read.getAfterIndex(), read.getAfterHash());
    // One that does not wait is a view's first, whose history has yet to be checked.
    boolean isFirst = read.getWaitMs() == 0;
    KeptPage page = keptAfter(cursor.index());
    if (page != null && (!isFirst || page.accepts(request.getHistoryId(), cursor))) {
      // With its old index, the page would tell a view that is behind that it has caught up.
      return CompletableFuture.completedFuture(
          Replies.ok(sourceIndex).toBuilder().setBody(page.body()).build());
    }
    return isFirst ? source.send(request) : share(cursor, request);
  }

  /** Memory comes first, since a page leaves it only once the spool has it. */
  private @Nullable KeptPage keptAfter(long index) {
    List<KeptPage> run = runAfter(index, MAX_PAGES);
    return run.isEmpty() ? spool.after(index) : KeptPage.join(run);
  }

  private synchronized List<KeptPage> runAfter(long index, int maxPages) {
    List<KeptPage> run = new ArrayList<>();
    int bytes = 0;
    for (KeptPage page = kept.after(index);
        page != null && (run.isEmpty() || fits(page, run, bytes)) && run.size() < maxPages;
        page = kept.after(page.span().lastIndex())) {
      run.add(page);
      bytes += page.body().size();
    }
    return run;
  }

  private static boolean fits(KeptPage next, List<KeptPage> run, int bytes) {
    return run.getLast().span().leadsTo(next.span()) && bytes + next.body().size() <= JOINED_BYTES;
  }

  private void makeRoom() {
    long neededAfter = holds.stream().mapToLong(AtomicLong::get).min().orElse(Long.MAX_VALUE);
    synchronized (spool) {
      for (KeptPage oldest; (oldest = excess()) != null; ) {
        List<KeptPage> run = List.of(oldest);
        if (oldest.span().lastIndex() > neededAfter) {
          run = runAfter(oldest.span().afterIndex(), MAX_PAGES / 2);
          spool.add(KeptPage.join(run));
        }
        forget(run);
      }
      spool.dropThrough(neededAfter);
    }
  }

  private synchronized @Nullable KeptPage excess() {
    return keptBytes > MAX_BYTES || kept.size() > MAX_PAGES ? kept.first() : null;
  }

  private synchronized void forget(List<KeptPage> pages) {
    for (KeptPage page : pages) {
      keptBytes -= kept.remove(page) ? page.body().size() : 0;
    }
  }

  private synchronized CompletableFuture<Reply> share(LogPosition cursor, Request request) {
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
    if (reply.getError() != ErrorCode.OK || reply.getDetached()) {
      return;
    }
    KeptPage page = KeptPage.of(cursor, reply.getBody());
    if (page.span().lastIndex() > cursor.index()) {
      sourceIndex = Math.max(sourceIndex, reply.getIndex());
      keptBytes += page.body().size();
      kept.add(page).forEach(useless -> keptBytes -= useless.body().size());
    }
  }
}
