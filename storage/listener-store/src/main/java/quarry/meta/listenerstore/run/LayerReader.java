package quarry.meta.listenerstore.run;

import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.page.Prefetch;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.MalformedException;
import quarry.meta.namespace.store.BatchAnswers;
import quarry.meta.namespace.store.BatchAnswers.Outcome;
import quarry.meta.namespace.store.BatchReader;
import quarry.meta.namespace.store.ReadBatch;
import quarry.meta.protocol.rows.Words;

/** Does the work of a {@link BatchReader} from the pool alone, and allocates nothing. */
public final class LayerReader {
  /** Enough to keep the memory busy, and few enough that what they fetch stays in the cache. */
  static final int MAX_READS = 256;

  private final ResidentPages pages;
  private final Lookups lookups;
  private final Listings listings;
  private final ByteWriter bucketKeys = new ByteWriter(0);
  private final int[] asking = new int[MAX_READS];
  private final BatchAnswers buckets = new BatchAnswers(MAX_READS, Integer.MAX_VALUE);

  public LayerReader(PagePool pool, SparePages spare) {
    Prefetch prefetch = new Prefetch(pool);
    pages = new ResidentPages(pool, spare);
    lookups = new Lookups(pages, prefetch);
    listings = new Listings(pages, prefetch);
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
      checkBuckets(layers, batch, from, end, answers);
      return end;
    } catch (IndexOutOfBoundsException | IllegalArgumentException | MalformedException e) {
      throw StoreFailures.malformed(e);
    } finally {
      var _ = pages.takeIncomplete();
    }
  }

  /** A record or an entry proves that its bucket exists, so that is asked only without one. */
  private void checkBuckets(
      Layers layers, ReadBatch batch, int from, int to, BatchAnswers answers) {
    lookups.clear();
    bucketKeys.clear();
    int asked = 0;
    for (int read = from; read < to; read++) {
      if (answers.outcome(read) == Outcome.ABSENT && batch.kind(read) != ReadBatch.Kind.ROW) {
        int at = bucketKeys.size();
        lookups.add(asked, at, batch.writeBucketKey(read, bucketKeys).size() - at);
        asking[asked++] = read;
      }
    }
    if (asked == 0) {
      return;
    }
    buckets.out().clear();
    lookups.answer(bucketKeys.room(Words.SLACK), layers.buffers(), layers.runs().map, buckets);
    for (int i = 0; i < asked; i++) {
      Outcome outcome = buckets.outcome(i);
      if (outcome != Outcome.FOUND) {
        answers.set(asking[i], outcome == Outcome.ABSENT ? Outcome.NO_SUCH_BUCKET : outcome);
      }
    }
  }
}
