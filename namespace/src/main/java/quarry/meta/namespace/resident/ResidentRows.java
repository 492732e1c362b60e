package quarry.meta.namespace.resident;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.resident.Missing.Range;
import quarry.meta.namespace.store.Cursor;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreView;

/**
 * Decides when there is a tree, fills it from the store a little at a time, and keeps it current.
 * Several threads may fill it at once, each in a range of its own, and readers use the part that is
 * there. A tree that cannot hold every row is dropped, since its memory does more good as the
 * system's file cache. The caller holds the apply lock, except in {@link Step#read}.
 */
public final class ResidentRows {
  /** Adding them holds up the apply thread for about a tenth of a millisecond. */
  private static final int ROWS_PER_STEP = 1000;

  /** Many more than there are filling threads, so that those finish at about the same time. */
  private static final int RANGES = 32;

  /** No namespace fits in less, so there is no point in trying. */
  private static final int MIN_BYTES_PER_OBJECT = 48;

  /** The slow part of one step: getting memory from the system, and rows from the store. */
  public static final class Step {
    private final Pages pages;

    /** Null if no rows are wanted, and the step only gets memory for the tree to grow. */
    private final @Nullable Range range;

    private final List<Row> rows = new ArrayList<>();

    /** What was applied after the step began, which the rows that it reads do not reflect. */
    private final List<Effect> missed = new ArrayList<>();

    private Step(Pages pages, @Nullable Range range) {
      this.pages = pages;
      this.range = range;
    }

    /** Takes the rows that were newest when the step began. Needs no lock. */
    public void read(StoreView stored) {
      pages.reserve();
      if (range == null) {
        return;
      }
      try (Cursor cursor = stored.cursor(range.from(), range.to())) {
        while (rows.size() < ROWS_PER_STEP && cursor.next()) {
          byte[] value = Arrays.copyOf(cursor.valueBuffer(), cursor.valueLength());
          rows.add(new Row(cursor.copyKey(), value));
        }
      }
    }
  }

  private final long maxBytes;
  private final long minObjects;
  private final IntFunction<List<byte[]>> splits;

  /** The steps whose rows are awaited. No two have the same range. */
  private final List<Step> reading = new ArrayList<>();

  private long maxObjects;
  private @Nullable Pages pages;
  private @Nullable Tree tree;
  private Missing missing = Missing.NOTHING;

  /**
   * @param minObjects a smaller namespace gets no tree, because the caches hold all of it
   * @param splits cuts the stored rows into at most so many ranges of similar size
   */
  public ResidentRows(long maxBytes, long minObjects, IntFunction<List<byte[]>> splits) {
    this.maxBytes = maxBytes;
    this.minObjects = minObjects;
    this.splits = splits;
    this.maxObjects = maxBytes / MIN_BYTES_PER_OBJECT;
  }

  /** Returns the tree as it is now, which may not be whole yet; null if there is none. */
  public @Nullable ResidentView view() {
    return tree == null ? null : tree.view(missing);
  }

  /** Makes an empty tree, if there is none and a namespace of this size should have one. */
  public void startIfDue(long objects) {
    if (pages == null && objects >= minObjects && objects < maxObjects) {
      missing = Missing.everything(splits.apply(RANGES));
      pages = new Pages(maxBytes);
      try {
        tree = new Tree(pages);
      } catch (Pages.FullException _) {
        overflow(objects);
      }
    }
  }

  /**
   * Returns a step to {@linkplain Step#read read} and {@link #finish}; null if there is no tree.
   */
  public @Nullable Step begin(long objects) {
    startIfDue(objects);
    if (pages == null) {
      return null;
    }
    for (Range range : missing.ranges()) {
      if (reading.stream().noneMatch(other -> range.equals(other.range))) {
        reading.add(new Step(pages, range));
        return reading.getLast();
      }
    }
    return new Step(pages, null);
  }

  /** Adds a step's rows, and returns false if it had no range or came too late. */
  public boolean finish(Step step, long objects) {
    Range range = step.range;
    if (range == null || tree == null || !reading.remove(step)) {
      return false;
    }
    List<Row> rows = step.rows;
    byte[] end = rows.size() < ROWS_PER_STEP ? range.to() : Keys.after(rows.getLast().key());
    try {
      tree.load(rows);
      tree.update(finalRows(step.missed, new Range(range.from(), end)::contains));
      missing = missing.without(range, end);
    } catch (Pages.FullException _) {
      overflow(objects);
    }
    return true;
  }

  public void apply(List<Effect> effects, long objects) {
    for (Step step : reading) {
      step.missed.addAll(effects);
    }
    try {
      if (tree != null) {
        tree.update(finalRows(effects, key -> !missing.contains(key)));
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
    reading.clear();
  }

  /**
   * A tree that ran out of room after it was whole may only have grown sparse, so it is built
   * again. One that cannot even be built waits until the namespace has shrunk.
   */
  private void overflow(long objects) {
    if (!missing.isEmpty()) {
      maxObjects = objects - objects / 4;
    }
    close();
  }

  /** Returns the last change to each wanted key, in key order. */
  private static List<Row> finalRows(List<Effect> effects, Predicate<byte[]> wanted) {
    List<Effect> sorted = new ArrayList<>(effects);
    sorted.sort(Comparator.comparing(Effect::key));
    List<Row> rows = new ArrayList<>(sorted.size());
    for (int i = 0; i < sorted.size(); i++) {
      RowKey key = sorted.get(i).key();
      boolean isLast = i + 1 == sorted.size() || !key.equals(sorted.get(i + 1).key());
      if (isLast && wanted.test(key.bytes())) {
        rows.add(new Row(key.bytes(), sorted.get(i).after()));
      }
    }
    return rows;
  }
}
