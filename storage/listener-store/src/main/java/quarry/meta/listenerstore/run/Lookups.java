package quarry.meta.listenerstore.run;

import static java.util.Objects.requireNonNull;

import quarry.meta.listenerstore.page.PlaceHints;
import quarry.meta.listenerstore.page.Prefetch;
import quarry.meta.listenerstore.page.RowCache;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.store.BatchAnswers;
import quarry.meta.namespace.store.BatchAnswers.Outcome;

/**
 * Looks many keys up together, on one thread. A lookup is a chain of waits for memory: a line of
 * each hash index, the head of a page, and then the row. Each link is fetched for all of the keys
 * before any goes on, so that their waits overlap.
 */
final class Lookups {
  private static final int CAPACITY = LayerReader.MAX_READS;
  private static final int SETTLED = -1;

  /**
   * With a smaller base, so many of its pages fit in the pool that rows would only displace them.
   */
  private static final int POOLS_FOR_ROW_CACHE = 4;

  private final ResidentPages pages;
  private final RowCache rows;
  private final PlaceHints hints;
  private final LackingRow.Context waits;
  private final Prefetch prefetch;
  private final HashLines hashLines;
  private final ByteWriter key = new ByteWriter(0);

  // For each key.
  private final int[] reads = new int[CAPACITY];
  private final int[] starts = new int[CAPACITY];
  private final int[] lengths = new int[CAPACITY];
  private final long[] hashes = new long[CAPACITY];
  private final int[] slices = new int[CAPACITY];
  private final int[] levels = new int[CAPACITY];
  private final int[] places = new int[CAPACITY];
  private final long[] pageStarts = new long[CAPACITY];
  private int count;

  /** The keys for which a hash index or a hint has named a row. */
  private final int[] guessed = new int[CAPACITY];

  /** The keys that a buffer may have. */
  private final int[] likely = new int[CAPACITY];

  private final int[] scratch = new int[CAPACITY + 1];

  private final PageSearches searches;

  /** The keys that only the base could have, and its hash index is not there to name. */
  private final int[] searched = new int[CAPACITY];

  private final long[] hintSlots = new long[CAPACITY];
  private int searchedCount;

  Lookups(ResidentPages pages, Prefetch prefetch, PageLoader loader) {
    this.pages = pages;
    this.hints = loader.pool.hints();
    this.rows = new RowCache(loader.pool);
    this.waits = new LackingRow.Context(loader, rows, new ByteWriter(0));
    this.prefetch = prefetch;
    this.hashLines = new HashLines(prefetch);
    this.searches = new PageSearches(pages, prefetch);
  }

  void clear() {
    count = 0;
  }

  /** Adds a key that lies in the array which {@link #answer} will be given. */
  void add(int read, int at, int length) {
    reads[count] = read;
    starts[count] = at;
    lengths[count++] = length;
  }

  /** Answers each read with its key's value, or as absent or deferred. */
  void answer(byte[] keys, Buffered[] buffers, RunMap runs, BatchAnswers answers) {
    hashAll(keys);
    for (Buffered buffer : buffers) {
      askBuffer(keys, buffer, answers);
    }
    sliceAll(keys, runs);
    hashLines.fetch(runs, hashes, slices, count);
    searchedCount = 0;
    int left = 0;
    for (int i = 0; i < count; i++) {
      if (guess(i, keys, runs, answers)) {
        guessed[left++] = i;
      }
    }
    left = takeHints(runs, left);
    fetchHeads(runs, left);
    fetchRows(left);
    for (int n = 0; n < left; n++) {
      readRow(guessed[n], keys, runs, answers);
    }
    if (searchedCount > 0) {
      searchBase(keys, runs, answers);
    }
  }

  /** Moves the keys that have a hint from the searched to the guessed, and counts those. */
  private int takeHints(RunMap runs, int guesses) {
    for (int n = 0; n < searchedCount; n++) {
      hintSlots[n] = hints.load(hashes[searched[n]]);
    }
    int left = 0;
    for (int n = 0; n < searchedCount; n++) {
      int i = searched[n];
      places[i] = runOf(i, runs).hintedPlace(hintSlots[n], hashes[i], pages);
      if (places[i] == Run.NO_GUESS) {
        searched[left++] = i;
      } else {
        guessed[guesses++] = i;
      }
    }
    searchedCount = left;
    return guesses;
  }

  /** A small pool has no room for the base's hash index. */
  private void searchBase(byte[] keys, RunMap runs, BatchAnswers answers) {
    for (int n = 0; n < searchedCount; n++) {
      runOf(searched[n], runs).wantFilterLine(hashes[searched[n]], prefetch);
      rows.wantSet(hashes[searched[n]], prefetch);
    }
    prefetch.fetch();
    searches.clear();
    for (int n = 0; n < searchedCount; n++) {
      int i = searched[n];
      Run run = runOf(i, runs);
      int start = answers.out().size();
      if (run.rulesOut(hashes[i], pages, false)) {
        settle(i, Found.NOTHING, start, answers);
      } else if (rows.get(run.table(), hashes[i], keys, starts[i], lengths[i], answers.out())) {
        settle(i, Found.VALUE, start, answers);
      } else {
        searched[searches.add(run, keys, starts[i], lengths[i])] = i;
      }
    }
    searches.run();
    for (int n = 0; n < searches.size(); n++) {
      if (searches.page(n) == PageSearches.UNKNOWN) {
        search(searched[n], keys, runs, answers);
      } else {
        readPage(searched[n], searches.page(n), searches.key(n), runs, answers);
      }
    }
  }

  private void readPage(int i, int number, ByteWriter own, RunMap runs, BatchAnswers answers) {
    Run run = runOf(i, runs);
    Level level = runs.levels[levels[i]];
    int start = answers.out().size();
    if (pages.holds(run, number)) {
      Found found = run.find(number, own.array(), own.size(), pages, answers.out());
      if (found == Found.VALUE) {
        hints.note(run.table(), hashes[i], pages.spare().foundPlace);
      }
      settle(i, found, start, answers);
    } else if (run.rulesOut(hashes[i], pages, level.filtersFit(pages)) || pages.isIncomplete()) {
      settle(i, Found.NOTHING, start, answers);
    } else {
      boolean prefersRow = level.bytes() > POOLS_FOR_ROW_CACHE * pages.poolBytes();
      answers.defer(
          reads[i], new LackingRow(waits, run, number, own.toArray(), hashes[i], prefersRow));
    }
  }

  private void hashAll(byte[] keys) {
    for (int i = 0; i < count; i++) {
      hashes[i] = KeyHash.ofKey(keys, starts[i], lengths[i]);
    }
  }

  private void sliceAll(byte[] keys, RunMap runs) {
    for (int i = 0; i < count; i++) {
      slices[i] = runs.sliceOf(keys, starts[i], lengths[i]);
    }
  }

  /** Settles the keys that it has, and keeps only the others. */
  private void askBuffer(byte[] keys, Buffered buffer, BatchAnswers answers) {
    for (int n = 0, size = buffer.sift(hashes, count, likely, scratch); n < size; n++) {
      int i = likely[n];
      int start = answers.out().size();
      Found found = buffer.get(keys, starts[i], lengths[i], hashes[i], answers.out());
      if (found != Found.NOTHING) {
        settle(i, found, start, answers);
        reads[i] = SETTLED;
      }
    }
    int left = 0;
    for (int i = 0; i < count; i++) {
      reads[left] = reads[i];
      starts[left] = starts[i];
      lengths[left] = lengths[i];
      hashes[left] = hashes[i];
      left += ~reads[i] >>> 31;
    }
    count = left;
  }

  /** Returns true if a hash index names a row. Otherwise the key has been settled. */
  private boolean guess(int i, byte[] keys, RunMap runs, BatchAnswers answers) {
    for (int level = 0; level < runs.levels.length; level++) {
      Run run = runs.run(slices[i], level);
      int place = run == null ? HashIndex.ABSENT : run.guessPlace(hashes[i], pages, false);
      if (place != HashIndex.ABSENT) {
        levels[i] = level;
        places[i] = place;
        if (place == Run.NO_GUESS && runOf(i, runs).summary().isBase()) {
          searched[searchedCount++] = i;
        } else if (place == Run.NO_GUESS) {
          search(i, keys, runs, answers);
        }
        return place != Run.NO_GUESS;
      }
    }
    answers.set(reads[i], Outcome.ABSENT);
    return false;
  }

  private void fetchHeads(RunMap runs, int left) {
    for (int n = 0; n < left; n++) {
      int i = guessed[n];
      pageStarts[n] =
          Prefetch.startOf(
              runs.table(runs.cell(slices[i], levels[i])), places[i] >>> HashIndex.ROW_BITS);
    }
    for (int n = 0; n < left; n++) {
      prefetch.wantHead(pageStarts[n]);
    }
    prefetch.fetch();
  }

  private void fetchRows(int left) {
    for (int n = 0; n < left; n++) {
      prefetch.wantRow(pageStarts[n], places[guessed[n]] & HashIndex.ROW_MASK);
    }
    prefetch.fetch();
  }

  private void readRow(int i, byte[] keys, RunMap runs, BatchAnswers answers) {
    int start = answers.out().size();
    Found found =
        runOf(i, runs).readAt(places[i], keys, starts[i], lengths[i], pages, answers.out());
    if (found == Found.NOTHING && !pages.isIncomplete()) {
      search(i, keys, runs, answers);
    } else {
      settle(i, found, start, answers);
    }
  }

  /** For a key whose level has its hash index on the disk, or has named another key's row. */
  private void search(int i, byte[] keys, RunMap runs, BatchAnswers answers) {
    int start = answers.out().size();
    key.clear().raw(keys, starts[i], lengths[i]);
    Found found = Found.NOTHING;
    for (int level = levels[i];
        level < runs.levels.length && found == Found.NOTHING && !pages.isIncomplete();
        level++) {
      found = runs.levels[level].get(key.array(), key.size(), hashes[i], pages, answers.out());
    }
    settle(i, found, start, answers);
  }

  private Run runOf(int i, RunMap runs) {
    return requireNonNull(runs.run(slices[i], levels[i]));
  }

  private void settle(int i, Found found, int start, BatchAnswers answers) {
    if (pages.isIncomplete()) {
      answers.defer(reads[i], pages.takeLacking());
    } else if (found == Found.VALUE) {
      answers.setFound(reads[i], start, answers.out().size());
    } else {
      answers.set(reads[i], Outcome.ABSENT);
    }
  }
}
