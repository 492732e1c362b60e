package quarry.meta.listenerstore.read;

import quarry.meta.listenerstore.io.ReadQueue;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.run.LayerReader;
import quarry.meta.listenerstore.run.PageLoader;
import quarry.meta.listenerstore.run.SparePages;
import quarry.meta.namespace.store.BatchAnswers;
import quarry.meta.namespace.store.BatchReader;
import quarry.meta.namespace.store.Fetch;
import quarry.meta.namespace.store.Fetcher;
import quarry.meta.namespace.store.ReadBatch;
import quarry.meta.namespace.store.StoreView;

/**
 * Serves one event loop's reads from the pool, and fills the pool with the pages that they lack.
 */
public final class PoolFetcher implements Fetcher, BatchReader {
  /** Each holds up to 2 MiB of the heap, for which no budget pays. */
  private static final int MAX_KEEPERS = 4;

  final PagePool pool;
  final PageLoader loader;
  private final ReadQueue queue;
  final SparePages spare = new SparePages();
  private final LayerReader reader;
  private int keepers;

  public PoolFetcher(PagePool pool, ReadQueue queue) {
    this.pool = pool;
    this.queue = queue;
    this.loader = new PageLoader(pool, queue);
    this.reader = new LayerReader(loader, spare);
  }

  /** For an ordinary view of a store that uses this pool. */
  @Override
  public Fetch start(StoreView view) {
    return new PoolFetch(this, (LayerView) view);
  }

  @Override
  public BatchReader batches() {
    return this;
  }

  /** For an ordinary view of a store that uses this pool. */
  @Override
  public int answer(StoreView view, ReadBatch batch, int from, int to, BatchAnswers answers) {
    return reader.answer(((LayerView) view).forBatches(), batch, from, to, answers);
  }

  @Override
  public void submit() {
    queue.submit();
  }

  /** Returns whether one more read may keep copies of its pages. The others try again later. */
  boolean beginKeeping() {
    boolean hasRoom = keepers < MAX_KEEPERS;
    keepers += hasRoom ? 1 : 0;
    return hasRoom;
  }

  void endKeeping() {
    keepers--;
  }
}
