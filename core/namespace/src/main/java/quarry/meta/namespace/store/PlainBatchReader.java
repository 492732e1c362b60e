package quarry.meta.namespace.store;

import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.store.BatchAnswers.Outcome;

/**
 * Answers a batch from any view, a read at a time. It may wait for the disk, and defers nothing. It
 * defines the right answers, against which a store's own reader is tested.
 */
public final class PlainBatchReader implements BatchReader {
  private static final int MAX_READS = 64;

  private final ListBounds bounds = new ListBounds();
  private final EntryWriter entries = new EntryWriter();
  private final ByteWriter key = new ByteWriter(0);

  @Override
  public int answer(StoreView view, ReadBatch batch, int from, int to, BatchAnswers answers) {
    answers.out().clear();
    int read = from;
    do {
      boolean found =
          batch.kind(read) == ReadBatch.Kind.LIST
              ? bounds.reset(batch, read) && list(view, batch, read, answers)
              : get(view, batch, read, answers);
      if (!found) {
        boolean lacksBucket =
            batch.kind(read) != ReadBatch.Kind.ROW
                && view.get(batch.writeBucketKey(read, key.clear()).toArray()) == null;
        answers.set(read, lacksBucket ? Outcome.NO_SUCH_BUCKET : Outcome.ABSENT);
      }
    } while (++read < Math.min(to, from + MAX_READS) && !answers.hasEnough());
    return read;
  }

  private boolean get(StoreView view, ReadBatch batch, int read, BatchAnswers answers) {
    key.clear().raw(batch.bytes(), batch.keyAt(read), batch.keyLength(read));
    byte[] value = view.get(key.toArray());
    if (value != null) {
      int start = answers.out().size();
      answers.setFound(read, start, answers.out().raw(value).size());
    }
    return value != null;
  }

  private boolean list(StoreView view, ReadBatch batch, int read, BatchAnswers answers) {
    ByteWriter out = answers.out();
    int start = out.size();
    int nameOffset = batch.nameOffset(read);
    entries.reset(nameOffset);
    try (StoreCursor row = view.cursor(bounds.from.toArray(), bounds.to.toArray())) {
      row.wantOnlyHeads();
      boolean more = row.next();
      for (int left = batch.maxKeys(read); more && left > 0; left--) {
        more = addAndMove(row, out);
      }
      int end = out.size();
      if (more) {
        out.raw(key.array(), nameOffset, key.size() - nameOffset);
      }
      answers.setFound(read, start, end);
      return end > start;
    }
  }

  /** Leaves the entry's stored name in {@link #key}, and returns whether another follows. */
  private boolean addAndMove(StoreCursor row, ByteWriter out) {
    int end = bounds.commonPrefixEnd(row.keyBuffer(), row.keyLength());
    key.clear().raw(row.keyBuffer(), 0, end < 0 ? row.keyLength() : end);
    if (end < 0) {
      entries.object(key.array(), key.size(), row.valueBuffer(), 0, row.valueLength(), out);
      return row.next();
    }
    entries.prefix(key.array(), end, out);
    return bounds.skipPrefix(key.array(), end) && row.seek(bounds.from.toArray());
  }
}
