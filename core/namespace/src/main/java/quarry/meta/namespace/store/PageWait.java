package quarry.meta.namespace.store;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The pages that one read of a batch lacks. Once they are loaded, the read either has its {@link
 * #value}, or can be given to the {@link BatchReader} again. Used on the reader's thread.
 */
public interface PageWait {
  /**
   * Queues the pages for {@link Fetcher#submit}. Later it calls back once, with null or the
   * failure. The read's view must stay open until then.
   */
  void load(Consumer<@Nullable StoreException> done);

  /** About how many pages that reads. */
  default int pages() {
    return 1;
  }

  /** After loading: the key's value in the read's view, if the pages were enough to find it. */
  default byte @Nullable [] value() {
    return null;
  }

  /** Returns the same wait, for a read that needs this key but is not of it. */
  default PageWait withoutValue() {
    return (Consumer<@Nullable StoreException> done) -> load(done);
  }
}
