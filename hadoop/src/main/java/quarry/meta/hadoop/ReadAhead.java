package quarry.meta.hadoop;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import quarry.meta.client.ListPage;
import quarry.meta.client.ListQuery;

/**
 * The pages of several queries, in order. It works on {@code width} queries at once, and holds up
 * to {@code depth} pages of each, so its memory does not depend on the size of the listing.
 */
final class ReadAhead {
  private record Page(List<Entry> entries, boolean isLast) {}

  private final View view;
  private final Iterator<ListQuery> waiting;
  private final Predicate<String> wantedKeys;
  private final int depth;
  private final Runnable onFetched;
  private final AtomicInteger unfinishedQueries;
  private final Queue<Chain> started = new ArrayDeque<>();

  /** Runs {@code onFetched} once every page has come, though it may not have been read. */
  ReadAhead(
      View view,
      List<ListQuery> queries,
      Predicate<String> wantedKeys,
      int width,
      int depth,
      Runnable onFetched) {
    this.onFetched = onFetched;
    this.unfinishedQueries = new AtomicInteger(queries.size());
    this.view = view;
    this.waiting = queries.iterator();
    this.wantedKeys = wantedKeys;
    this.depth = depth;
    for (int i = 0; i < width; i++) {
      startNextQuery();
    }
  }

  boolean hasNext() {
    return !started.isEmpty();
  }

  /** Waits for the next page, which may be empty. Do not call it again after a failure. */
  List<Entry> next() throws IOException {
    Chain chain = started.element();
    Page page = Retries.await(chain.pages.remove());
    if (page.isLast()) {
      started.remove();
      startNextQuery();
    } else {
      chain.extend();
    }
    return page.entries();
  }

  private void startNextQuery() {
    if (waiting.hasNext()) {
      started.add(new Chain(waiting.next()));
    }
  }

  /** One query's pages. Each is asked for as soon as the page before it has given its token. */
  private final class Chain {
    final Queue<CompletableFuture<Page>> pages = new ArrayDeque<>();
    private final ListQuery query;
    private CompletableFuture<ListPage> newest;

    Chain(ListQuery query) {
      this.query = query;
      this.newest = view.list(query);
      convertNewest();
      while (pages.size() < depth) {
        extend();
      }
    }

    /** Pages after the last never complete, and nobody waits for them. */
    void extend() {
      newest =
          newest.thenCompose(
              page ->
                  page.hasMore()
                      ? view.list(query.continuationToken(page.continuationToken()))
                      : new CompletableFuture<>());
      convertNewest();
    }

    private void convertNewest() {
      pages.add(
          newest.thenApplyAsync(
              page -> {
                if (!page.hasMore() && unfinishedQueries.decrementAndGet() == 0) {
                  onFetched.run();
                }
                return new Page(view.statuses().entries(page, wantedKeys), !page.hasMore());
              },
              Workers.STATUSES));
    }
  }
}
