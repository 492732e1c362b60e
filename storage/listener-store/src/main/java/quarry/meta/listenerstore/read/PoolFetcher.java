package quarry.meta.listenerstore.read;

import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.io.ReadQueue;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.Lookups;
import quarry.meta.listenerstore.run.SparePages;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.namespace.store.Fetcher;
import quarry.meta.namespace.store.StoreView;

/**
 * Serves one event loop's reads from the pool, and fills the pool with the pages that they lack.
 */
public final class PoolFetcher implements Fetcher {
  final PagePool pool;
  final ReadQueue queue;
  final SparePages spare = new SparePages();

  private final Lookups lookups;
  private final PoolFetch[] batch = new PoolFetch[MAX_KEYS];

  public PoolFetcher(PagePool pool, ReadQueue queue) {
    this.pool = pool;
    this.queue = queue;
    this.lookups = new Lookups(pool, MAX_KEYS);
  }

  /** For an ordinary view of a store that uses this pool. */
  @Override
  public Fetch start(StoreView view) {
    return new PoolFetch(this, (LayerView) view);
  }

  @Override
  public void getAll(Fetch[] fetches, byte[][] keys, byte[] @Nullable [] values, int count) {
    System.arraycopy(fetches, 0, batch, 0, count);
    batch[0].view.getAll(lookups, keys, batch, values, count);
  }

  @Override
  public void submit() {
    queue.submit();
  }
}
