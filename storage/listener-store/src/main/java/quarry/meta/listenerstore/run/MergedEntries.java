package quarry.meta.listenerstore.run;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.Row.Prior;

/** Walks several layers as one: each key once, with its newest entry and its oldest prior. */
public final class MergedEntries implements AutoCloseable {
  /** The newest layer first. */
  private final Entries[] layers;

  /** The layers that have an entry, by its key and then by age. */
  private final int[] order;

  private final RunPages pages;
  private int count;
  private boolean started;
  private Prior prior = Prior.UNKNOWN;

  public MergedEntries(List<? extends Layer> newestFirst, byte @Nullable [] to, RunPages pages) {
    layers = new Entries[newestFirst.size()];
    Arrays.setAll(layers, i -> newestFirst.get(i).entries(to, pages));
    order = new int[layers.length];
    Arrays.setAll(order, i -> i);
    count = layers.length;
    this.pages = pages;
  }

  /**
   * Before the first move, takes over what a walk of the same layers, to the same end, found out.
   *
   * @param sameStart false if this one starts later
   */
  public void resume(MergedEntries earlier, boolean sameStart) {
    for (int i = 0; i < layers.length; i++) {
      long bookmark = earlier.layers[i].bookmark;
      if (sameStart || bookmark == Entries.NOTHING_IN_RANGE) {
        layers[i].bookmark = bookmark;
      }
    }
  }

  /** The newest layer's entry. Its own prior is not the merged one. */
  public Entries entry() {
    return layers[order[0]];
  }

  public Prior prior() {
    return prior;
  }

  /** Asks every layer, even after one has lacked a page, so that all are fetched together. */
  public boolean seek(byte[] target) {
    for (int i = count - 1; i >= 0; i--) {
      Entries layer = layers[order[i]];
      if (!started) {
        place(i, start(layer, target));
      } else if (layer.isBelow(target)) {
        place(i, layer.seek(target));
      }
    }
    started = true;
    return count > 0 && dropShadowed();
  }

  public boolean next() {
    if (place(0, entry().next())) {
      prior = entry().prior;
      return true;
    }
    return count > 0 && dropShadowed();
  }

  @Override
  public void close() {
    for (Entries layer : layers) {
      layer.close();
    }
  }

  private boolean start(Entries layer, byte[] target) {
    int lacking = pages.lacking();
    boolean found = layer.bookmark != Entries.NOTHING_IN_RANGE && layer.seek(target);
    if (!found && pages.lacking() == lacking) {
      layer.bookmark = Entries.NOTHING_IN_RANGE;
    }
    return found;
  }

  private boolean dropShadowed() {
    prior = entry().prior;
    while (count > 1 && compare(order[0], order[1]) == 0) {
      Entries older = layers[order[1]];
      prior = older.prior;
      place(1, older.next());
    }
    return true;
  }

  /**
   * Puts a layer that has moved among the later ones. Returns true if it stayed strictly ahead of
   * them, which is the usual case.
   */
  private boolean place(int from, boolean hasEntry) {
    if (!hasEntry) {
      System.arraycopy(order, from + 1, order, from, --count - from);
      return false;
    }
    int moved = order[from];
    int at = from;
    int comparison = -1;
    for (; at + 1 < count; at++) {
      comparison = compare(moved, order[at + 1]);
      if (comparison < 0 || (comparison == 0 && moved < order[at + 1])) {
        break;
      }
      order[at] = order[at + 1];
    }
    order[at] = moved;
    return at == from && comparison < 0;
  }

  private int compare(int first, int second) {
    Entries a = layers[first];
    Entries b = layers[second];
    return Arrays.compareUnsigned(a.key, 0, a.keyLength, b.key, 0, b.keyLength);
  }
}
