package quarry.meta.listenerstore.run;

import quarry.meta.listenerstore.page.Prefetch;
import quarry.meta.namespace.codec.MalformedException;
import quarry.meta.namespace.store.BatchAnswers;
import quarry.meta.namespace.store.BatchReader;
import quarry.meta.namespace.store.ReadBatch;

/** Does the work of a {@link BatchReader} from the pool. Only a deferred read allocates. */
public final class LayerReader {
  /** Enough to keep the memory busy, and few enough that what they fetch stays in the cache. */
  static final int MAX_READS = 256;

  private final ResidentPages pages;
  private final Lookups lookups;
  private final Listings listings;
  private final BucketLookups buckets;

  public LayerReader(PageLoader loader, SparePages spare) {
    Prefetch prefetch = new Prefetch(loader.pool);
    pages = new ResidentPages(loader, spare);
    lookups = new Lookups(pages, prefetch, loader);
    listings = new Listings(pages, prefetch, loader.pool.hints());
    buckets = new BucketLookups(lookups);
  }

  /** See {@link BatchReader#answer}. */
  public int answer(Layers layers, ReadBatch batch, int from, int to, BatchAnswers answers) {
    try {
      answers.out().clear();
      int end = listings.answer(layers, batch, from, Math.min(to, from + MAX_READS), answers);
      lookups.clear();
      for (int read = from; read < end; read++) {
        if (batch.kind(read) != ReadBatch.Kind.LIST) {
          lookups.add(read, batch.keyAt(read), batch.keyLength(read));
        }
      }
      lookups.answer(batch.bytes(), layers.buffers(), layers.runs().map, answers);
      buckets.check(layers, batch, from, end, answers);
      return end;
    } catch (IndexOutOfBoundsException | IllegalArgumentException | MalformedException e) {
      throw StoreFailures.malformed(e);
    } finally {
      var _ = pages.takeLacking();
    }
  }
}
