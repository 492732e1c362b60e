package quarry.meta.listenerstore.run;

import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.store.BatchAnswers;
import quarry.meta.namespace.store.BatchAnswers.Outcome;
import quarry.meta.namespace.store.PageWait;
import quarry.meta.namespace.store.ReadBatch;
import quarry.meta.protocol.rows.Words;

/**
 * Finds out whether the buckets of reads exist. A record or an entry proves that for the others.
 */
final class BucketLookups {
  private static final int CAPACITY = LayerReader.MAX_READS;

  private final Lookups lookups;
  private final KnownBuckets known = new KnownBuckets();
  private final ByteWriter keys = new ByteWriter(0);
  private final BatchAnswers buckets = new BatchAnswers(CAPACITY, Integer.MAX_VALUE);

  // For each read that is in doubt.
  private final int[] reads = new int[CAPACITY];
  private final int[] slots = new int[CAPACITY];
  private int count;

  @SuppressWarnings("unused")
  private int touched;

  BucketLookups(Lookups lookups) {
    this.lookups = lookups;
  }

  /** Corrects the outcome of each stat or list that found nothing, unless its bucket exists. */
  void check(Layers layers, ReadBatch batch, int from, int to, BatchAnswers answers) {
    count = 0;
    for (int read = from; read < to; read++) {
      if (answers.outcome(read) == Outcome.ABSENT && batch.kind(read) != ReadBatch.Kind.ROW) {
        slots[count] = KnownBuckets.slotOf(batch, read);
        reads[count++] = read;
      }
    }
    Buffered[] buffers = layers.buffers();
    if (buffers.length > 0) {
      dropKnown(batch, buffers[0]);
    }
    if (count > 0) {
      lookUp(layers, batch);
    }
    for (int i = 0; i < count; i++) {
      Outcome outcome = buckets.outcome(i);
      if (outcome == Outcome.DEFERRED) {
        PageWait wait = buckets.takeWait(i);
        answers.defer(reads[i], wait == null ? null : wait.withoutValue());
      } else if (outcome == Outcome.ABSENT) {
        answers.set(reads[i], Outcome.NO_SUCH_BUCKET);
      } else if (buffers.length > 0) {
        known.add(slots[i], batch, reads[i], buffers[0]);
      }
    }
  }

  private void dropKnown(ReadBatch batch, Buffered newest) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += known.touch(slots[i]);
    }
    touched = sum;
    int left = 0;
    for (int i = 0; i < count; i++) {
      if (!known.has(slots[i], batch, reads[i], newest)) {
        slots[left] = slots[i];
        reads[left++] = reads[i];
      }
    }
    count = left;
  }

  private void lookUp(Layers layers, ReadBatch batch) {
    lookups.clear();
    keys.clear();
    for (int i = 0; i < count; i++) {
      int at = keys.size();
      lookups.add(i, at, batch.writeBucketKey(reads[i], keys).size() - at);
    }
    buckets.out().clear();
    lookups.answer(keys.room(Words.SLACK), layers.buffers(), layers.runs().map, buckets);
  }
}
