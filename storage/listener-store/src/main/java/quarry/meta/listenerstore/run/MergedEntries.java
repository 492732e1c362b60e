package quarry.meta.listenerstore.run;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.store.Row.Prior;

/** Walks several layers as one: each key once, with its newest entry and its oldest prior. */
public final class MergedEntries implements AutoCloseable {
  private static final int NONE = -1;

  private final RunPages pages;

  /** The newest layer first. A layer's position here is its age. */
  private Entries[] layers;

  /** The ages of the layers that have an entry, ascending. */
  private int[] live;

  /** The ages of the layers that are at the current key, ascending. */
  private int[] tied;

  private int liveCount;
  private int tiedCount;

  /** The age of a layer that is at the lowest key above the current one. */
  private int second;

  private boolean started;

  public MergedEntries(List<? extends Layer> newestFirst, byte @Nullable [] to, RunPages pages) {
    this(newestFirst, layer -> layer.entries(to, pages), pages);
  }

  /** For a merge, which takes every row. The levels' entries are {@link UnpackedEntries}. */
  public static MergedEntries toRewrite(List<? extends Layer> newestFirst, RunPages pages) {
    return new MergedEntries(
        newestFirst,
        layer ->
            layer instanceof Level level
                ? new UnpackedEntries(level, pages)
                : layer.entries(null, pages),
        pages);
  }

  private MergedEntries(
      List<? extends Layer> newestFirst, Function<Layer, Entries> walk, RunPages pages) {
    layers = new Entries[newestFirst.size()];
    Arrays.setAll(layers, i -> walk.apply(newestFirst.get(i)));
    live = new int[layers.length];
    tied = new int[layers.length];
    Arrays.setAll(live, i -> i);
    liveCount = layers.length;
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
    return layers[tied[0]];
  }

  public Prior prior() {
    return layers[tied[tiedCount - 1]].prior();
  }

  /** Whether an older layer has an entry for the current key too. */
  public boolean isShadowing() {
    return tiedCount > 1;
  }

  /** Of the layers that lack the current key, the one whose entry comes first. */
  public @Nullable Entries runnerUp() {
    return second == NONE ? null : layers[second];
  }

  /** Of the current entry's layer. */
  int age() {
    return tied[0];
  }

  /** Forgets its layers, so that others can be added. */
  void clear() {
    liveCount = 0;
  }

  /** Takes a layer that has made its first move, and is older than those before it. */
  void add(int age, Entries layer, boolean hasEntry) {
    if (age >= layers.length) {
      layers = Arrays.copyOf(layers, age + 1);
      live = Arrays.copyOf(live, age + 1);
      tied = new int[age + 1];
    }
    // Storing a reference costs the collector a fence, and it is nearly always the same.
    if (!layer.equals(layers[age])) {
      layers[age] = layer;
    }
    if (hasEntry) {
      live[liveCount++] = age;
    }
  }

  /** Moves to the first entry of the layers that were added. */
  boolean begin() {
    started = true;
    return select();
  }

  public boolean seek(byte[] target) {
    return seek(target, target.length);
  }

  /** Asks every layer, even after one has lacked a page, so that all are fetched together. */
  boolean seek(byte[] target, int length) {
    int kept = 0;
    for (int i = 0; i < liveCount; i++) {
      Entries layer = layers[live[i]];
      if (started
          ? !layer.isBelow(target, length) || layer.seek(target, length)
          : start(layer, target, length)) {
        live[kept++] = live[i];
      }
    }
    liveCount = kept;
    return begin();
  }

  public boolean next() {
    int first = tied[0];
    boolean hasEntry = advance(first);
    for (int i = 1; i < tiedCount; i++) {
      advance(tied[i]);
    }
    if (hasEntry && tiedCount == 1) {
      int order = second == NONE ? -1 : compare(first, second);
      if (order < 0) {
        return true;
      }
      if (order > 0 && liveCount == 2) {
        tied[0] = second;
        second = first;
        return true;
      }
    }
    return select();
  }

  @Override
  public void close() {
    for (Entries layer : layers) {
      layer.close();
    }
  }

  private boolean start(Entries layer, byte[] target, int length) {
    int lacking = pages.lacking();
    boolean found = layer.bookmark != Entries.NOTHING_IN_RANGE && layer.seek(target, length);
    if (!found && pages.lacking() == lacking) {
      layer.bookmark = Entries.NOTHING_IN_RANGE;
    }
    return found;
  }

  private boolean advance(int age) {
    if (layers[age].next()) {
      return true;
    }
    int at = Arrays.binarySearch(live, 0, liveCount--, age);
    System.arraycopy(live, at + 1, live, at, liveCount - at);
    return false;
  }

  /** There are few layers, and they often tie, so keeping them in order would take more steps. */
  private boolean select() {
    tiedCount = 0;
    second = NONE;
    for (int i = 0; i < liveCount; i++) {
      int age = live[i];
      int order = i == 0 ? 0 : compare(age, tied[0]);
      if (order < 0) {
        second = tied[0];
        tiedCount = 0;
      }
      if (order <= 0) {
        tied[tiedCount++] = age;
      } else if (second == NONE || compare(age, second) < 0) {
        second = age;
      }
    }
    return liveCount > 0;
  }

  private int compare(int first, int other) {
    Entries a = layers[first];
    Entries b = layers[other];
    return Arrays.compareUnsigned(
        a.key, a.keyAt, a.keyAt + a.keyLength, b.key, b.keyAt, b.keyAt + b.keyLength);
  }
}
