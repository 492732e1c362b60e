package quarry.meta.listenerstore.read;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.run.Layer;
import quarry.meta.listenerstore.run.RunPages;
import quarry.meta.namespace.codec.Keys;

/**
 * Finds the end of a stretch of deleted keys without visiting them. The layers' weights say how
 * many live keys lie below any key, so this is a search for where that number first rises. It needs
 * no upkeep, and works the moment the last key goes, in whatever order they went. If it lacks a
 * page, it can go on from the same probe.
 */
final class LiveKeySearch {
  private final List<Layer> layers;
  private final RunPages pages;

  /** Of everything below the start; null until it is known. */
  private @Nullable Long weight;

  /** No live key lies from the start up to here. */
  private byte[] low;

  /** One may lie below here. */
  private byte[] high;

  /** Counts through the tiers, and in each through the layers. The first only tries the end. */
  private int round;

  /** This round's landmarks that lie from {@link #low} to {@link #high}. */
  private List<byte[]> landmarks;

  /** Doubles until it overshoots, so that a short stretch takes few probes. */
  private long stride;

  LiveKeySearch(List<Layer> layers, byte[] from, byte[] to, RunPages pages) {
    this.layers = layers;
    this.pages = pages;
    this.low = from;
    this.high = to;
    this.landmarks = List.of(to);
  }

  /**
   * Returns a key below which nothing is live, and about a page of each layer from the first live
   * key; or the end. Returns null if the read is left incomplete.
   */
  byte @Nullable [] advance() {
    while (!pages.isIncomplete()) {
      if (!landmarks.isEmpty()) {
        probe();
      } else if (round == Layer.TIERS * layers.size() || !Keys.isBelow(low, high)) {
        return low;
      } else {
        startRound();
      }
    }
    return null;
  }

  private void startRound() {
    Layer layer = layers.reversed().get(round % layers.size());
    List<byte[]> found = layer.landmarks(round / layers.size(), low, high, pages);
    if (!pages.isIncomplete()) {
      landmarks = found;
      stride = 0;
      round++;
    }
  }

  private void probe() {
    int position = (int) Math.min(stride, landmarks.size() / 2);
    byte[] key = landmarks.get(position);
    long atStart = weight == null ? weightBelow(low) : weight;
    boolean isEmptyBelow = weightBelow(key) == atStart;
    if (pages.isIncomplete()) {
      return;
    }
    weight = atStart;
    stride = 2 * stride + 1;
    if (isEmptyBelow) {
      low = key;
      landmarks = landmarks.subList(position + 1, landmarks.size());
    } else {
      high = key;
      landmarks = landmarks.subList(0, position);
    }
  }

  private long weightBelow(byte[] key) {
    long sum = 0;
    for (Layer layer : layers) {
      sum += layer.weightBelow(key, pages);
    }
    return sum;
  }
}
