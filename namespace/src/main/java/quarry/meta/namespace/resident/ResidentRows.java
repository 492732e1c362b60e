package quarry.meta.namespace.resident;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.store.Cursor;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreView;

/**
 * Decides when there is a tree, builds it from the store a little at a time, and keeps it current.
 * It is all or nothing: memory that cannot hold every row does more good as the system's file
 * cache. Called on the apply thread.
 */
public final class ResidentRows {
  /** About half a millisecond of reading the store. */
  private static final int ROWS_PER_STEP = 1000;

  /** No namespace fits in less, so there is no point in trying. */
  private static final int MIN_BYTES_PER_OBJECT = 48;

  private final long maxBytes;
  private final long minObjects;
  private long maxObjects;
  private @Nullable Pages pages;
  private @Nullable Tree tree;

  /** The tree has the rows below this key; null once it has them all. */
  private byte @Nullable [] builtBelow;

  /**
   * @param minObjects a smaller namespace gets no tree, because the caches hold all of it
   */
  public ResidentRows(long maxBytes, long minObjects) {
    this.maxBytes = maxBytes;
    this.minObjects = minObjects;
    this.maxObjects = maxBytes / MIN_BYTES_PER_OBJECT;
  }

  /** Returns the tree as it is now, or null unless it is complete. */
  public @Nullable ResidentView view() {
    return tree == null || builtBelow != null ? null : tree.view();
  }

  /** Takes a step towards a complete tree, given the newest rows. Returns false if none is due. */
  public boolean build(StoreView stored, long objects) {
    try {
      if (tree == null && objects >= minObjects && objects < maxObjects) {
        pages = new Pages(maxBytes);
        tree = new Tree(pages);
        builtBelow = Keys.first(Keys.BUCKET);
      }
      if (tree == null || builtBelow == null) {
        return false;
      }
      List<Row> rows = readNext(stored, builtBelow);
      tree.update(rows);
      builtBelow = rows.size() < ROWS_PER_STEP ? null : Keys.after(rows.getLast().key());
    } catch (Pages.FullException _) {
      overflow(objects);
    }
    return true;
  }

  public void apply(List<Effect> effects, long objects) {
    try {
      if (tree != null && !effects.isEmpty()) {
        tree.update(finalRows(effects));
      }
    } catch (Pages.FullException _) {
      overflow(objects);
    }
  }

  /** Frees the memory. Readers that are at work turn to the store. */
  public void close() {
    if (pages != null) {
      pages.close();
    }
    pages = null;
    tree = null;
  }

  /**
   * A tree that filled up after it was built may only have grown sparse, so it is built again. One
   * that cannot even be built waits until the namespace has shrunk.
   */
  private void overflow(long objects) {
    if (builtBelow != null) {
      maxObjects = objects - objects / 4;
    }
    close();
  }

  private List<Row> readNext(StoreView stored, byte[] from) {
    List<Row> rows = new ArrayList<>(ROWS_PER_STEP);
    try (Cursor cursor = stored.cursor(from, Keys.end(Keys.OBJECT))) {
      while (rows.size() < ROWS_PER_STEP && cursor.next()) {
        rows.add(
            new Row(cursor.copyKey(), Arrays.copyOf(cursor.valueBuffer(), cursor.valueLength())));
      }
    }
    return rows;
  }

  /** Returns the last change to each key that the tree covers, in key order. */
  private List<Row> finalRows(List<Effect> effects) {
    List<Effect> sorted = new ArrayList<>(effects);
    sorted.sort(Comparator.comparing(Effect::key));
    List<Row> rows = new ArrayList<>(sorted.size());
    for (int i = 0; i < sorted.size(); i++) {
      RowKey key = sorted.get(i).key();
      boolean isLast = i + 1 == sorted.size() || !key.equals(sorted.get(i + 1).key());
      if (isLast && (builtBelow == null || Keys.isBelow(key.bytes(), builtBelow))) {
        rows.add(new Row(key.bytes(), sorted.get(i).after()));
      }
    }
    return rows;
  }
}
