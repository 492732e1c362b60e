package quarry.meta.listenerstore.run;

import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.listenerstore.page.Prefetch;

/**
 * Brings the lines of hash indexes that many searches will read into the processor's cache. Finding
 * a page's frame is a wait for memory too, so that has a tight loop of its own.
 */
final class HashLines {
  private final Prefetch prefetch;
  private final int[] cells = new int[LayerReader.MAX_READS * RunSet.LEVELS];
  private final int[] lines = new int[cells.length];
  private final long[] pageStarts = new long[cells.length];

  HashLines(Prefetch prefetch) {
    this.prefetch = prefetch;
  }

  /** Takes each search's hash and {@link RunMap#sliceOf slice}, and skips a negative slice. */
  void fetch(RunMap runs, long[] hashes, int[] slices, int searches) {
    int count = 0;
    for (int i = 0; i < searches; i++) {
      for (int level = 0; slices[i] >= 0 && level < runs.levels.length; level++) {
        Run run = runs.run(slices[i], level);
        if (run != null) {
          cells[count] = runs.cell(slices[i], level);
          lines[count++] = run.hashLineOf(hashes[i]);
        }
      }
    }
    for (int n = 0; n < count; n++) {
      pageStarts[n] = Prefetch.startOf(runs.table(cells[n]), lines[n] / Prefetch.PAGE_LINES);
    }
    for (int n = 0; n < count; n++) {
      prefetch.wantLine(pageStarts[n], (lines[n] * Prefetch.LINE_BYTES) & (PageFormat.SIZE - 1));
    }
    prefetch.fetch();
  }
}
