package quarry.meta.listenerstore.run;

import java.util.ArrayList;
import java.util.List;
import quarry.meta.listenerstore.page.Prefetch;
import quarry.meta.namespace.codec.ByteWriter;

/**
 * Finds the pages of many keys through their runs' ordered indexes, where no hash index can. As in
 * {@link Lookups}, the waits for memory overlap.
 */
final class PageSearches {
  /** What {@link #page} returns for a key below its run, or if an index page is on the disk. */
  static final int UNKNOWN = (int) Run.NOWHERE;

  private static final int CAPACITY = LayerReader.MAX_READS;

  private final ResidentPages pages;
  private final Prefetch prefetch;
  private final List<Run> runs = new ArrayList<>();
  private final List<ByteWriter> keys = new ArrayList<>();
  private final int[] numbers = new int[CAPACITY];
  private final long[] pageStarts = new long[CAPACITY];

  PageSearches(ResidentPages pages, Prefetch prefetch) {
    this.pages = pages;
    this.prefetch = prefetch;
  }

  void clear() {
    runs.clear();
  }

  int size() {
    return runs.size();
  }

  /** Adds a key that is below a run's end, and returns the search's number. */
  int add(Run run, byte[] key, int at, int length) {
    int search = runs.size();
    if (search == keys.size()) {
      keys.add(new ByteWriter(0));
    }
    runs.add(run);
    numbers[search] = run.indexPageOf(key(search).clear().raw(key, at, length).array(), length);
    return search;
  }

  /** Makes the searches, and fetches the starts of the groups in the pages that they find. */
  void run() {
    fetchGroups();
    for (int i = 0; i < runs.size(); i++) {
      numbers[i] = (int) runs.get(i).locate(numbers[i], key(i).array(), key(i).size(), pages);
    }
    var _ = pages.takeLacking();
    fetchGroups();
  }

  ByteWriter key(int search) {
    return keys.get(search);
  }

  /** Returns the only page that could hold the key, or {@link #UNKNOWN}. */
  int page(int search) {
    return numbers[search];
  }

  private void fetchGroups() {
    int count = runs.size();
    for (int i = 0; i < count; i++) {
      pageStarts[i] = numbers[i] < 0 ? -1 : Prefetch.startOf(runs.get(i).table(), numbers[i]);
    }
    for (int i = 0; i < count; i++) {
      prefetch.wantHead(pageStarts[i]);
    }
    prefetch.fetch();
    for (int i = 0; i < count; i++) {
      prefetch.wantGroups(pageStarts[i]);
    }
    prefetch.fetch();
  }
}
