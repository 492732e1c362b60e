package quarry.meta.namespace.store;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A view as one read sees it. Where it lacks a page, a lookup returns null and a cursor ends, so
 * the reader must ask {@link #isIncomplete} before it believes either. Rows that it did return are
 * right. It returns instead of throwing because half of all reads may miss.
 */
public interface Fetch extends StoreView {
  /** Whether a page was lacking since the last {@link #load}. */
  boolean isIncomplete();

  /** Reads the pages that were lacking, then calls back on the loop with null or the failure. */
  void load(Consumer<@Nullable StoreException> done);

  /** A fetch holds nothing. */
  @Override
  default void close() {}
}
