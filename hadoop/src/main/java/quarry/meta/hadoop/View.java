package quarry.meta.hadoop;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.hadoop.fs.s3a.S3AFileStatus;
import quarry.meta.client.AsyncSession;
import quarry.meta.client.ListPage;
import quarry.meta.client.ListQuery;
import quarry.meta.client.Lookup;

/** Reads of one bucket that do not block: of its newest state, or of a snapshot. */
interface View {
  Statuses statuses();

  CompletableFuture<ListPage> list(ListQuery query);

  CompletableFuture<Lookup> stat(String key);

  /** A page that has the first object under a prefix, or no object if there is none. */
  default CompletableFuture<ListPage> first(ListQuery query) {
    return list(query.maxKeys(1))
        .thenCompose(
            page ->
                page.objects().isEmpty() && page.hasMore()
                    ? first(query.continuationToken(page.continuationToken()))
                    : completedFuture(page));
  }

  default CompletableFuture<Optional<S3AFileStatus>> file(String key) {
    return key.isEmpty()
        ? completedFuture(Optional.empty())
        : stat(key).thenApply(found -> found.object().map(statuses()::file));
  }

  default CompletableFuture<Optional<S3AFileStatus>> directory(String key) {
    return firstIn(key).thenApply(page -> directoryOf(key, page));
  }

  /** Asks both questions at once. As in S3A, a file hides a directory of the same name. */
  default CompletableFuture<Optional<S3AFileStatus>> status(String key) {
    if (key.isEmpty()) {
      return directory(key);
    }
    CompletableFuture<Lookup> file = stat(key);
    CompletableFuture<ListPage> listing = firstIn(key);
    return file.thenCompose(
        found ->
            found.exists()
                ? completedFuture(found.object().map(statuses()::file))
                : emptyOnlySince(found.index(), listing, () -> firstIn(key))
                    .thenApply(page -> directoryOf(key, page)));
  }

  /** An empty page from before a file's absence misses a file that became a directory between. */
  static CompletableFuture<ListPage> emptyOnlySince(
      long index,
      CompletableFuture<ListPage> listing,
      Supplier<CompletableFuture<ListPage>> again) {
    return listing.thenCompose(
        page -> page.objects().isEmpty() && page.index() < index ? again.get() : listing);
  }

  private CompletableFuture<ListPage> firstIn(String directory) {
    return first(statuses().query(Statuses.prefixOf(directory)));
  }

  private Optional<S3AFileStatus> directoryOf(String key, ListPage first) {
    return key.isEmpty() || !first.objects().isEmpty()
        ? Optional.of(statuses().directory(key))
        : Optional.empty();
  }

  /** Each read is linearizable by itself. */
  record Newest(AsyncSession session, Statuses statuses) implements View {
    @Override
    public CompletableFuture<ListPage> list(ListQuery query) {
      return session.list(query);
    }

    @Override
    public CompletableFuture<Lookup> stat(String key) {
      return session.stat(statuses.bucket(), key);
    }
  }
}
