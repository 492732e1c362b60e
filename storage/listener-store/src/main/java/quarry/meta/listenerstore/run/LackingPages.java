package quarry.meta.listenerstore.run;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.PageWait;
import quarry.meta.namespace.store.StoreException;

/** Brings pages into the pool, for a read of a batch that is then tried again. */
final class LackingPages implements PageWait {
  final List<Extent> extents = new ArrayList<>(2);

  private final PageLoader loader;
  private int loading;
  private @Nullable StoreException failure;

  LackingPages(PageLoader loader) {
    this.loader = loader;
  }

  @Override
  public int pages() {
    int pages = 0;
    for (Extent extent : extents) {
      pages += extent.count();
    }
    return pages;
  }

  @Override
  public void load(Consumer<@Nullable StoreException> done) {
    Consumer<@Nullable StoreException> onEach =
        failed -> {
          failure = failure == null ? failed : failure;
          if (--loading == 0) {
            done.accept(failure);
          }
        };
    for (Extent extent : extents) {
      int end = extent.first() + extent.count();
      // The first page is read even if it has come meanwhile, so that there is a callback.
      for (int from = extent.first(), to; from < end; from = skip(extent.run(), to, end, true)) {
        to = skip(extent.run(), from + 1, Math.min(end, from + PageLoader.MAX_PAGES), false);
        loading++;
        loader.load(extent.run(), from, to - from, loader::keep, onEach);
      }
    }
  }

  /** Passes over pages that the pool holds, or over those that it does not. */
  private int skip(Run run, int from, int to, boolean held) {
    while (from < to && loader.pool.holds(run.table(), from) == held) {
      from++;
    }
    return from;
  }
}
