package quarry.meta.listenerstore.read;

import java.util.List;
import quarry.meta.listenerstore.run.Layer;
import quarry.meta.listenerstore.run.RunPages;

/**
 * Finds the end of a stretch of deleted keys without visiting them. The layers' weights say how
 * many live keys lie below any key, so this is a search for where that number first rises. It needs
 * no upkeep, and works the moment the last key goes, in whatever order they went.
 */
final class LiveKeySearch {
  private final List<Layer> layers;
  private final RunPages pages;
  private final long weight;

  /** No live key lies from the start up to here. */
  private byte[] low;

  /** One may lie below here. */
  private byte[] high;

  private LiveKeySearch(List<Layer> layers, byte[] from, byte[] to, RunPages pages) {
    this.layers = layers;
    this.pages = pages;
    this.low = from;
    this.high = to;
    this.weight = weightBelow(from);
  }

  /**
   * Returns a key below which nothing is live, and about a page of each layer from the first live
   * key; or {@code to}. It means nothing if the read is left incomplete.
   */
  static byte[] skipDeleted(List<Layer> layers, byte[] from, byte[] to, RunPages pages) {
    LiveKeySearch search = new LiveKeySearch(layers, from, to, pages);
    if (search.isEmptyBelow(to)) {
      return to;
    }
    for (int tier = 0; tier < Layer.TIERS; tier++) {
      for (Layer layer : layers.reversed()) {
        if (!pages.isIncomplete()) {
          search.narrow(layer.landmarks(tier, search.low, search.high, pages));
        }
      }
    }
    return search.low;
  }

  /** Doubles its stride until it overshoots, so that a short stretch takes few probes. */
  private void narrow(List<byte[]> landmarks) {
    int first = 0;
    int end = landmarks.size();
    for (long stride = 0; first < end && !pages.isIncomplete(); stride = 2 * stride + 1) {
      int probe = first + (int) Math.min(stride, (end - first) / 2);
      byte[] key = landmarks.get(probe);
      if (isEmptyBelow(key)) {
        low = key;
        first = probe + 1;
      } else {
        high = key;
        end = probe;
      }
    }
  }

  private boolean isEmptyBelow(byte[] key) {
    return weightBelow(key) == weight;
  }

  private long weightBelow(byte[] key) {
    long sum = 0;
    for (Layer layer : layers) {
      sum += layer.weightBelow(key, pages);
    }
    return sum;
  }
}
