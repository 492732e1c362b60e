package quarry.meta.listenerstore.run;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.page.Prefetch;
import quarry.meta.namespace.codec.RowKey;

/**
 * Looks many keys up together, on one thread. A lookup is a chain of waits for memory: the hash
 * index or an index page, then a page of rows. Each link is fetched for all of the keys before any
 * goes on, so that their waits overlap.
 *
 * <p>It is made anew for each batch, because storing a reference in an old array costs the
 * collector a fence.
 */
public final class Lookups {
  private final byte[][] keys;
  private final RunPages[] pages;
  private final byte[] @Nullable [] values;
  private final Prefetch prefetch;
  private final long[] hashes;
  private final @Nullable Run[] runs;

  /** The page that each key's lookup reads next. */
  private final int[] numbers;

  /** The positions of keys: that no layer has settled, that need an index page, and rows. */
  private final int[] unsettled;

  private final int[] toIndex;
  private final int[] toRows;
  private int left;

  @SuppressWarnings("unused")
  private int touched;

  public Lookups(PagePool pool, byte[][] keys, RunPages[] pages) {
    this.keys = keys;
    this.pages = pages;
    this.left = keys.length;
    this.values = new byte[left][];
    this.prefetch = new Prefetch(pool, left);
    this.hashes = new long[left];
    this.runs = new Run[left];
    this.numbers = new int[left];
    this.unsettled = new int[left];
    this.toIndex = new int[left];
    this.toRows = new int[left];
  }

  /** Returns what {@link Layer#get} would for the first layer that has each key. */
  public byte[] @Nullable [] run(List<Layer> layers) {
    for (int i = 0; i < left; i++) {
      hashes[i] = RowKey.hash(keys[i], keys[i].length);
      unsettled[i] = i;
    }
    for (Layer layer : layers) {
      if (layer instanceof Level level) {
        search(level);
      } else {
        touched = layer.prefetch(hashes, hashes.length);
        for (int n = 0; n < left; n++) {
          int i = unsettled[n];
          values[i] = layer.get(keys[i], hashes[i], pages[i]);
        }
      }
      int kept = 0;
      for (int n = 0; n < left; n++) {
        int i = unsettled[n];
        if (values[i] == null && !pages[i].isIncomplete()) {
          unsettled[kept++] = i;
        }
      }
      left = kept;
    }
    return values;
  }

  private void search(Level level) {
    for (int n = 0; n < left; n++) {
      int i = unsettled[n];
      Run run = level.runOf(keys[i]);
      runs[i] = run;
      if (run != null && run.hasHashIndex()) {
        prefetch.add(run.table(), run.hashPageOf(hashes[i]), HashIndex.offsetOf(hashes[i]));
      }
    }
    prefetch.lines(2);
    int guessed = 0;
    int unknown = 0;
    for (int n = 0; n < left; n++) {
      int i = unsettled[n];
      Run run = runs[i];
      numbers[i] = run == null ? HashIndex.ABSENT : run.guessPage(hashes[i], pages[i]);
      if (numbers[i] >= 0) {
        toRows[guessed++] = i;
      } else if (numbers[i] == Run.NO_GUESS) {
        toIndex[unknown++] = i;
      }
    }
    prefetchPages(toRows, guessed);
    for (int n = 0; n < guessed; n++) {
      int i = toRows[n];
      values[i] = runOf(i).find(numbers[i], keys[i], pages[i]);
      if (values[i] == null && !pages[i].isIncomplete()) {
        toIndex[unknown++] = i;
      }
    }
    searchIndexes(level, unknown);
  }

  private void searchIndexes(Level level, int count) {
    int inside = 0;
    for (int n = 0; n < count; n++) {
      int i = toIndex[n];
      numbers[i] = runOf(i).indexPageOf(keys[i]);
      if (numbers[i] >= 0) {
        toIndex[inside++] = i;
      }
    }
    prefetchPages(toIndex, inside);
    int located = 0;
    for (int n = 0; n < inside; n++) {
      int i = toIndex[n];
      long entry = runOf(i).locate(numbers[i], keys[i], pages[i]);
      if (entry != Run.NOWHERE) {
        numbers[i] = (int) entry;
        toRows[located++] = i;
      }
    }
    located = dropAbsent(level, located);
    prefetchPages(toRows, located);
    for (int n = 0; n < located; n++) {
      int i = toRows[n];
      values[i] = runOf(i).find(numbers[i], keys[i], pages[i]);
      if (pages[i].isIncomplete() && runOf(i).summary().isBase()) {
        pages[i].resumeAt(keys[i], runOf(i), numbers[i]);
      }
    }
  }

  /** Of the keys whose pages are not in memory, drops those that a filter rules out. */
  private int dropAbsent(Level level, int count) {
    int kept = 0;
    int uncached = 0;
    for (int n = 0; n < count; n++) {
      int i = toRows[n];
      Run run = runOf(i);
      if (run.filterPages() == 0 || pages[i].holds(run, numbers[i])) {
        toRows[kept++] = i;
      } else {
        toIndex[uncached++] = i;
        int offset = KeyFilter.offsetOf(hashes[i], run.filterPages());
        prefetch.add(run.table(), run.filterPageOf(hashes[i]), offset);
      }
    }
    prefetch.lines(1);
    for (int n = 0; n < uncached; n++) {
      int i = toIndex[n];
      if (!runOf(i).rulesOut(hashes[i], pages[i], level.filtersFit(pages[i]))) {
        toRows[kept++] = i;
      }
    }
    return kept;
  }

  private void prefetchPages(int[] positions, int count) {
    for (int n = 0; n < count; n++) {
      prefetch.add(runOf(positions[n]).table(), numbers[positions[n]], 0);
    }
    prefetch.rows(keys, positions);
  }

  private Run runOf(int position) {
    return requireNonNull(runs[position]);
  }
}
