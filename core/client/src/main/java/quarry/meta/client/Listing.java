package quarry.meta.client;

import java.util.Iterator;
import java.util.function.Function;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/**
 * All pages of a listing, each fetched when it is reached. Iterating blocks, and may throw {@link
 * QuarryException}. Pages reflect one index only if the listing comes from a {@link Snapshot}.
 */
public final class Listing implements Iterable<ListPage> {
  private final ListQuery query;
  private final Function<ListQuery, ListPage> fetch;

  Listing(ListQuery query, Function<ListQuery, ListPage> fetch) {
    this.query = query;
    this.fetch = fetch;
  }

  @Override
  public Iterator<ListPage> iterator() {
    return new Pages<>(
        previous ->
            fetch.apply(
                previous == null ? query : query.continuationToken(previous.continuationToken())),
        ListPage::hasMore);
  }

  public Stream<ObjectInfo> objects() {
    return pages().flatMap(page -> page.objects().stream());
  }

  public Stream<String> prefixes() {
    return pages().flatMap(page -> page.prefixes().stream());
  }

  private Stream<ListPage> pages() {
    return StreamSupport.stream(spliterator(), false);
  }
}
