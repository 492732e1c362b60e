package quarry.meta.namespace.resident;

import static java.util.Objects.requireNonNull;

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
 * cache. The caller holds the apply lock, except in {@link Step#read}.
 */
public final class ResidentRows {
  /** Adding them holds up the apply thread for about a tenth of a millisecond. */
  private static final int ROWS_PER_STEP = 1000;

  /** No namespace fits in less, so there is no point in trying. */
  private static final int MIN_BYTES_PER_OBJECT = 48;

  /** The slow part of one step: getting memory from the system, and rows from the store. */
  public static final class Step {
    private final Pages pages;
    private final byte @Nullable [] from;
    private final List<Effect> rows = new ArrayList<>();

    /** What was applied after the step began, which the rows that it reads do not reflect. */
    private final List<Effect> missed = new ArrayList<>();

    private Step(Pages pages, byte @Nullable [] from) {
      this.pages = pages;
      this.from = from;
    }

    /** Takes the rows that were newest when the step began. Needs no lock. */
    public void read(StoreView stored) {
      pages.reserve();
      if (from == null) {
        return;
      }
      try (Cursor cursor = stored.cursor(from, Keys.end(Keys.OBJECT))) {
        while (rows.size() < ROWS_PER_STEP && cursor.next()) {
          byte[] value = Arrays.copyOf(cursor.valueBuffer(), cursor.valueLength());
          rows.add(new Effect(new RowKey(cursor.copyKey()), null, value));
        }
      }
    }
  }

  private final long maxBytes;
  private final long minObjects;
  private long maxObjects;
  private @Nullable Pages pages;
  private @Nullable Tree tree;

  /** The tree has the rows below this key; null once it has them all. */
  private byte @Nullable [] builtBelow;

  /** The step whose rows are awaited, if any. */
  private @Nullable Step reading;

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

  /**
   * Returns a step to {@linkplain Step#read read} and {@link #finish}; null if there is no tree.
   */
  public @Nullable Step begin(long objects) {
    if (pages == null && objects >= minObjects && objects < maxObjects) {
      pages = new Pages(maxBytes);
      builtBelow = Keys.first(Keys.BUCKET);
    }
    if (pages == null) {
      return null;
    }
    Step step = new Step(pages, builtBelow);
    reading = builtBelow == null ? null : step;
    return step;
  }

  /** Adds a step's rows, and returns false if it had none to add or came too late. */
  public boolean finish(Step step, long objects) {
    if (!step.equals(reading)) {
      return false;
    }
    reading = null;
    List<Effect> rows = step.rows;
    byte[] end = rows.size() < ROWS_PER_STEP ? null : Keys.after(rows.getLast().key().bytes());
    byte[] from = requireNonNull(step.from);
    step.missed.stream()
        .filter(effect -> !Keys.isBelow(effect.key().bytes(), from))
        .forEach(rows::add);
    try {
      tree = tree == null ? new Tree(step.pages) : tree;
      tree.update(finalRows(rows, end));
      builtBelow = end;
    } catch (Pages.FullException _) {
      overflow(objects);
    }
    return true;
  }

  public void apply(List<Effect> effects, long objects) {
    if (reading != null) {
      reading.missed.addAll(effects);
    }
    try {
      if (tree != null && !effects.isEmpty()) {
        tree.update(finalRows(effects, builtBelow));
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
    reading = null;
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

  /** Returns the last change to each key below {@code end}, in key order. */
  private static List<Row> finalRows(List<Effect> effects, byte @Nullable [] end) {
    List<Effect> sorted = new ArrayList<>(effects);
    sorted.sort(Comparator.comparing(Effect::key));
    List<Row> rows = new ArrayList<>(sorted.size());
    for (int i = 0; i < sorted.size(); i++) {
      RowKey key = sorted.get(i).key();
      boolean isLast = i + 1 == sorted.size() || !key.equals(sorted.get(i + 1).key());
      if (isLast && (end == null || Keys.isBelow(key.bytes(), end))) {
        rows.add(new Row(key.bytes(), sorted.get(i).after()));
      }
    }
    return rows;
  }
}
