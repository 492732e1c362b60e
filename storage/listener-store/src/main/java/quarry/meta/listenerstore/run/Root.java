package quarry.meta.listenerstore.run;

import java.util.ArrayList;
import java.util.List;

/**
 * What the heap holds of a run's root: the first keys of some index pages, and the run's end. Usual
 * keys are all kept. Long ones are thinned out, so that a root takes at most a thousandth of its
 * run's size, or a few kilobytes.
 *
 * @param stride how many index pages there are from one key to the next
 */
record Root(SortedKeys keys, int stride) {
  private static final int BYTES_PER_PAGE = 4;
  private static final int LEAST_BYTES = 4096;
  private static final int OVERHEAD_BYTES_PER_KEY = 40;

  /** Takes the stored root's keys in order, and never holds them all. */
  static final class Builder {
    private final int indexPages;
    private final long maxBytes;
    private List<byte[]> kept = new ArrayList<>();
    private long bytes;
    private int stride = 1;
    private int taken;

    Builder(RunSummary summary) {
      this.indexPages = summary.filterAt() - summary.indexAt();
      this.maxBytes = Math.max(LEAST_BYTES, (long) BYTES_PER_PAGE * summary.pages());
    }

    void add(byte[] key) {
      if (taken == indexPages) {
        kept.add(key);
      } else if (taken < indexPages && taken % stride == 0) {
        keep(key);
        while (bytes > maxBytes && kept.size() > 1) {
          halve();
        }
      }
      taken++;
    }

    boolean fitsIndex() {
      return taken == indexPages + 1;
    }

    Root build() {
      return new Root(new SortedKeys(kept), stride);
    }

    private void keep(byte[] key) {
      kept.add(key);
      bytes += OVERHEAD_BYTES_PER_KEY + key.length;
    }

    private void halve() {
      List<byte[]> all = kept;
      kept = new ArrayList<>();
      bytes = 0;
      stride *= 2;
      for (int i = 0; i < all.size(); i += 2) {
        keep(all.get(i));
      }
    }
  }
}
