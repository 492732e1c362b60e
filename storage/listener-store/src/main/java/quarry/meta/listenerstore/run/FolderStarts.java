package quarry.meta.listenerstore.run;

import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.PlaceHints;
import quarry.meta.listenerstore.page.Prefetch;
import quarry.meta.namespace.store.ReadBatch;

/**
 * Finds where the lists of a batch start, if they are of whole folders. Each level's hash index
 * names the folder's first row or says that it has none, so nothing is searched. As in {@link
 * Lookups}, the waits for memory overlap.
 */
final class FolderStarts {
  private static final int CAPACITY = Buffered.Walks.MAX_LISTS;
  private static final int OTHER_LIST = -1;

  private final ResidentPages pages;
  private final Prefetch prefetch;
  private final HashLines hashLines;
  private final PlaceHints hints;

  // For each list.
  private final long[] hashes = new long[CAPACITY];
  private final int[] slices = new int[CAPACITY];

  /** For each list and level, what {@link Run#guessPlace} said. */
  private final int[] places = new int[CAPACITY * RunSet.LEVELS];

  // For each place that was named: its position in that array, its run, its page, and the page
  // after.
  private final int[] named = new int[places.length];
  private final int[] cells = new int[places.length];
  private final long[] pageStarts = new long[places.length];
  private final long[] nextStarts = new long[places.length];
  private final int[] rowsInNext = new int[places.length];
  private int count;

  FolderStarts(ResidentPages pages, Prefetch prefetch, PlaceHints hints) {
    this.hints = hints;
    this.pages = pages;
    this.prefetch = prefetch;
    this.hashLines = new HashLines(prefetch);
  }

  /** Whether a list starts at the start of a folder, and stays within it. */
  static boolean isOfFolder(ReadBatch batch, int list) {
    return batch.startAfterLength(list) == 0
        && batch.bytes()[batch.keyAt(list) + batch.keyLength(list) - 1] == PageFormat.SLASH;
  }

  /** Takes the numbers of some lists. The other methods take positions in that array. */
  void find(ReadBatch batch, int[] lists, int size, RunMap runs) {
    byte[] keys = batch.bytes();
    for (int i = 0; i < size; i++) {
      int at = batch.keyAt(lists[i]);
      int length = batch.keyLength(lists[i]);
      slices[i] = OTHER_LIST;
      if (isOfFolder(batch, lists[i])) {
        hashes[i] = KeyHash.ofFolder(keys, at, length);
        slices[i] = runs.sliceOf(keys, at, length);
      }
    }
    hashLines.fetch(runs, hashes, slices, size);
    count = 0;
    for (int i = 0; i < size; i++) {
      for (int level = 0; level < runs.levels.length; level++) {
        places[i * RunSet.LEVELS + level] = guess(i, level, runs);
      }
    }
    fetchHeads(runs);
    fetchRows(batch, lists);
  }

  /** Returns a bit for each of so many lists, unless a buffer is sure to have nothing for it. */
  int mayMeet(int size, Buffered buffer) {
    int bits = 0;
    for (int i = 0; i < size; i++) {
      bits |= (slices[i] == OTHER_LIST || buffer.mayHoldFolder(hashes[i]) ? 1 : 0) << i;
    }
    return bits;
  }

  /** Returns a row's place, {@link HashIndex#ABSENT} or {@link Run#NO_GUESS}. */
  int place(int i, int level) {
    return places[i * RunSet.LEVELS + level];
  }

  /** For a list that has a place. */
  int slice(int i) {
    return slices[i];
  }

  /** Notes where a search has found a list's first entry, for the next list of its folder. */
  void note(int i, LevelEntries first) {
    if (slices[i] != OTHER_LIST && first.run().summary().isBase()) {
      hints.note(first.run().table(), hashes[i], first.place());
    }
  }

  private int guess(int i, int level, RunMap runs) {
    if (slices[i] == OTHER_LIST) {
      return Run.NO_GUESS;
    }
    // If this run has no key of the folder, its last key lies beyond the folder.
    Run run = runs.run(slices[i], level);
    if (run == null) {
      return HashIndex.ABSENT;
    }
    int place =
        run.summary().namesFolders() ? run.guessPlace(hashes[i], pages, false) : Run.NO_GUESS;
    if (place == Run.NO_GUESS && run.summary().isBase()) {
      place = run.hintedPlace(hints.load(hashes[i]), hashes[i], pages);
    }
    if (place >= 0) {
      named[count] = i * RunSet.LEVELS + level;
      cells[count++] = runs.cell(slices[i], level);
    }
    return place;
  }

  private void fetchHeads(RunMap runs) {
    for (int n = 0; n < count; n++) {
      int number = places[named[n]] >>> HashIndex.ROW_BITS;
      pageStarts[n] = Prefetch.startOf(runs.table(cells[n]), number);
      nextStarts[n] = Prefetch.startOf(runs.table(cells[n]), number + 1);
    }
    for (int n = 0; n < count; n++) {
      prefetch.wantHead(pageStarts[n]);
    }
    prefetch.fetch();
  }

  private void fetchRows(ReadBatch batch, int[] lists) {
    for (int n = 0; n < count; n++) {
      int list = lists[named[n] / RunSet.LEVELS];
      int row = places[named[n]] & HashIndex.ROW_MASK;
      rowsInNext[n] =
          prefetch.wantListed(pageStarts[n], row, batch.maxKeys(list) + 1, batch.keyLength(list));
      if (rowsInNext[n] > 0) {
        prefetch.wantHead(nextStarts[n]);
      }
    }
    prefetch.fetch();
    for (int n = 0; n < count; n++) {
      if (rowsInNext[n] > 0) {
        int list = lists[named[n] / RunSet.LEVELS];
        prefetch.wantListed(nextStarts[n], 0, rowsInNext[n], batch.keyLength(list));
      }
    }
    prefetch.fetch();
  }
}
