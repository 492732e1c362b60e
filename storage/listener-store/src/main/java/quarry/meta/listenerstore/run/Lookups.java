package quarry.meta.listenerstore.run;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.PagePool;
import quarry.meta.listenerstore.page.Prefetch;
import quarry.meta.namespace.codec.RowKey;

/**
 * Looks many keys up together, on one thread. A lookup is a chain of waits for memory: a filter, an
 * index page, a page of rows. Each link is fetched for all of the keys before any goes on, so that
 * their waits overlap.
 */
public final class Lookups {
  private final Prefetch prefetch;
  private final long[] hashes;
  private final @Nullable Run[] runs;
  private final int[] numbers;

  /** The positions of the keys that no layer has settled, and of those still in this level. */
  private final int[] unsettled;

  private final int[] active;

  @SuppressWarnings("unused")
  private int touched;

  public Lookups(PagePool pool, int capacity) {
    this.prefetch = new Prefetch(pool, capacity);
    this.hashes = new long[capacity];
    this.runs = new Run[capacity];
    this.numbers = new int[capacity];
    this.unsettled = new int[capacity];
    this.active = new int[capacity];
  }

  /** Sets each value as {@link Layer#get} would for the first layer that has its key. */
  public void run(
      List<Layer> layers, byte[][] keys, Pages[] pages, byte[] @Nullable [] values, int count) {
    for (int i = 0; i < count; i++) {
      hashes[i] = RowKey.hash(keys[i], keys[i].length);
      values[i] = null;
      unsettled[i] = i;
    }
    int left = count;
    for (Layer layer : layers) {
      if (layer instanceof Level level) {
        find(keys, pages, values, locate(keys, pages, filter(level, keys, pages, left)));
      } else {
        touched = layer.prefetch(hashes, count);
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
    Arrays.fill(runs, 0, count, null);
  }

  /** Each step returns how many keys go on to the next. */
  private int filter(Level level, byte[][] keys, Pages[] pages, int count) {
    for (int n = 0; n < count; n++) {
      int i = unsettled[n];
      Run run = level.runOf(keys[i]);
      runs[i] = run;
      if (run != null && run.hasFilter()) {
        prefetch.add(run.table(), run.filterPageOf(hashes[i]), Filter.lineOf(hashes[i]));
      }
    }
    prefetch.lines(1);
    int kept = 0;
    for (int n = 0; n < count; n++) {
      int i = unsettled[n];
      Run run = runs[i];
      if (run != null
          && run.mayHold(hashes[i], pages[i])
          && (numbers[i] = run.indexPageOf(keys[i])) >= 0) {
        prefetch.add(run.table(), numbers[i], 0);
        active[kept++] = i;
      }
    }
    return kept;
  }

  private int locate(byte[][] keys, Pages[] pages, int count) {
    prefetch.rows(keys, active);
    int kept = 0;
    for (int n = 0; n < count; n++) {
      int i = active[n];
      Run run = requireNonNull(runs[i]);
      long entry = run.locate(numbers[i], keys[i], pages[i]);
      if (entry != Run.NOWHERE) {
        numbers[i] = (int) entry;
        prefetch.add(run.table(), numbers[i], 0);
        active[kept++] = i;
      }
    }
    return kept;
  }

  private void find(byte[][] keys, Pages[] pages, byte[] @Nullable [] values, int count) {
    prefetch.rows(keys, active);
    for (int n = 0; n < count; n++) {
      int i = active[n];
      values[i] = requireNonNull(runs[i]).find(numbers[i], keys[i], pages[i]);
    }
  }
}
