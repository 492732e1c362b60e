package quarry.meta.hadoop;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.hadoop.fs.s3a.S3AFileStatus;
import quarry.meta.client.AsyncSession;
import quarry.meta.client.ListPage;
import quarry.meta.client.ListQuery;
import quarry.meta.client.Lookup;
import quarry.meta.client.ObjectInfo;

/** Reads of one bucket that do not block: of its newest state, or of a snapshot. */
interface View {
  /** The entries in a page that is to show both a file and the directory of its name. */
  int NEIGHBOURS = 32;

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

  /**
   * Asks both questions at once. As in S3A, a file hides a directory of the same name. A path is
   * missing only if it is neither at one index. Fails with {@link NeedsSnapshot} if that is
   * unknown.
   */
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
                : listing.thenCompose(
                    page ->
                        settlesPath(page, found.index())
                            ? completedFuture(directoryOf(key, page))
                            : statusInOnePage(key)));
  }

  /** Whether a directory's first page tells what a path is, given an index with no such file. */
  static boolean settlesPath(ListPage first, long indexWithNoFile) {
    return !first.objects().isEmpty() || first.index() == indexWithNoFile;
  }

  private CompletableFuture<Optional<S3AFileStatus>> statusInOnePage(String key) {
    return list(statuses().query(key).delimiter("/").maxKeys(NEIGHBOURS))
        .thenApply(
            page -> {
              if (!page.objects().isEmpty() && page.objects().get(0).key().equals(key)) {
                return Optional.of(statuses().file(page.objects().get(0)));
              } else if (page.prefixes().contains(Statuses.prefixOf(key))) {
                return Optional.of(statuses().directory(key));
              } else if (passesDirectory(key, page)) {
                return Optional.empty();
              }
              throw new NeedsSnapshot();
            });
  }

  /** Whether a page of the names that begin with a key ends after that key's directory. */
  static boolean passesDirectory(String key, ListPage page) {
    return !page.hasMore()
        || Stream.concat(page.objects().stream().map(ObjectInfo::key), page.prefixes().stream())
            .anyMatch(name -> name.compareTo(Statuses.prefixOf(key)) > 0);
  }

  private CompletableFuture<ListPage> firstIn(String directory) {
    return first(statuses().query(Statuses.prefixOf(directory)));
  }

  private Optional<S3AFileStatus> directoryOf(String key, ListPage first) {
    return key.isEmpty() || !first.objects().isEmpty()
        ? Optional.of(statuses().directory(key))
        : Optional.empty();
  }

  /** Too many names, such as {@code a-1} and {@code a.2}, sort between a file and its directory. */
  final class NeedsSnapshot extends RuntimeException {
    private static final long serialVersionUID = 1;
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
