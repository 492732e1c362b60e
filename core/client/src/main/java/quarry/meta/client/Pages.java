package quarry.meta.client;

import java.util.Iterator;
import java.util.NoSuchElementException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Walks pages. After a failed fetch, {@link #next} tries the same page again. */
final class Pages<P> implements Iterator<P> {
  /** Fetches the page behind the given one, or the first. */
  interface Source<P> {
    P after(@Nullable P previous);
  }

  private final Source<P> source;
  private final Predicate<P> hasMore;
  private @Nullable P last;

  Pages(Source<P> source, Predicate<P> hasMore) {
    this.source = source;
    this.hasMore = hasMore;
  }

  @Override
  public boolean hasNext() {
    return last == null || hasMore.test(last);
  }

  @Override
  public P next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    P page = source.after(last);
    last = page;
    return page;
  }
}
