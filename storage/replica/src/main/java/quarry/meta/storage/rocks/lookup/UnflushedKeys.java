package quarry.meta.storage.rocks.lookup;

import java.util.List;
import java.util.stream.Stream;
import quarry.meta.namespace.store.Row;

/**
 * Tells which keys may have been put into RocksDB's write buffers after some sequence number. One
 * thread adds. A reader needs only what was added before its view was made, and whatever more it
 * sees errs on the safe side.
 */
final class UnflushedKeys {
  static final UnflushedKeys NONE = new UnflushedKeys(new Filter[0]);

  /** A Bloom filter with all bits of a key in one word. It mistakes about one key in a thousand. */
  private static final class Filter {
    static final int WORDS = 1 << 14;
    static final int MAX_KEYS = 2 * WORDS;

    final long[] words = new long[WORDS];
    int keys;
    volatile long newestSequence;

    void add(long hash) {
      words[(int) hash & (WORDS - 1)] |= bits(hash);
      keys++;
    }

    boolean mayHave(long hash) {
      return (bits(hash) & ~words[(int) hash & (WORDS - 1)]) == 0;
    }

    /** A shift uses only the lowest six bits of its distance. */
    static long bits(long hash) {
      long bits = 0;
      for (int from = 28; from < Long.SIZE; from += 6) {
        bits |= 1L << (hash >>> from);
      }
      return bits;
    }
  }

  /** Oldest first. */
  private final Filter[] filters;

  private UnflushedKeys(Filter[] filters) {
    this.filters = filters;
  }

  /** Returns these keys and the rows', but perhaps not those up to sequence {@code flushed}. */
  UnflushedKeys with(List<Row> rows, long sequence, long flushed) {
    Filter[] kept =
        Stream.of(filters).filter(f -> f.newestSequence > flushed).toArray(Filter[]::new);
    Filter last = kept.length == 0 ? null : kept[kept.length - 1];
    if (last != null) {
      last.newestSequence = sequence;
    }
    for (Row row : rows) {
      if (last == null || last.keys == Filter.MAX_KEYS) {
        last = new Filter();
        last.newestSequence = sequence;
        kept = Stream.concat(Stream.of(kept), Stream.of(last)).toArray(Filter[]::new);
      }
      last.add(RocksFunctions.filterHash(row.key()));
    }
    return new UnflushedKeys(kept);
  }

  boolean mayBeAfter(long hash, long sequence) {
    for (Filter filter : filters) {
      if (filter.newestSequence > sequence && filter.mayHave(hash)) {
        return true;
      }
    }
    return false;
  }
}
