package quarry.meta.listenerstore.merge;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.run.Layer;
import quarry.meta.listenerstore.run.Level;
import quarry.meta.listenerstore.run.MergedEntries;
import quarry.meta.listenerstore.run.Run;
import quarry.meta.listenerstore.run.RunPages;
import quarry.meta.listenerstore.run.RunSet;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.codec.Keys;

/**
 * Picks what to merge next. Each key range goes at its own pace, by two rules.
 *
 * <p>A flush goes into an empty level, and runs move down through empty ones unchanged. A merge
 * takes in each level below that holds at most {@link #ratio} times what it has gathered so far,
 * and waits until that makes three levels. So a row is rewritten only when its level about triples.
 *
 * <p>Once the upper levels exceed their share of the disk, the range that has most in them for each
 * byte of the base is merged into the base. See journal/merging-less.md.
 */
public final class MergePolicy {
  /** What a flush writes, as a share of its buffer. Usual rows pack, and some cancel. */
  private static final double FLUSHED_SHARE = 1 / 2.0;

  /** A base of up to this many flushes takes them itself, so that reads meet only one level. */
  private static final double SMALL_BASE_FLUSHES = 5;

  /** A lower ratio would write little less, and each further level is one more page for a list. */
  private static final double MIN_RATIO = 1.6;

  /** Merging two levels at a time wrote a quarter more, and four no less. */
  private static final int MIN_LEVELS_MERGED = 3;

  /** Two are enough if the lower has at most this share of the upper's bytes. */
  private static final double REMNANT_SHARE = 0.3;

  /**
   * The upper levels hold second copies, their hash indexes stay in memory, and most of their rows
   * cost some list a page. A larger share would write less, at the expense of all three.
   */
  private static final double MAX_SHARE_OF_BASE = 0.15;

  /** Flushes wait once the upper levels exceed their share by this factor and so many flushes. */
  private static final double OVERDUE_SHARE = 1.25;

  private static final double OVERDUE_FLUSHES = 3;

  /** They also wait if no level is free, and a run is this many times as large as it should be. */
  private static final double OVERDUE_SIZE = 3;

  /** A merge takes in no further level or run beyond this many of the base's runs. */
  private static final int MAX_MERGE_RUNS = 8;

  /**
   * One into the base also stops at this many write buffers. The flushes during a longer one would
   * fill every level above it, and then wait for its end. See journal/following-the-log.md.
   */
  private static final int MAX_BASE_MERGE_BUFFERS = 10;

  /** A delete will free a row below, and until then lists must step over both. */
  private static final int EXTRA_BYTES_PER_DELETE = 128;

  /** Deleted rows may take this share of the base, which those of usual sizes never reach. */
  private static final double MAX_DELETED_SHARE = 0.25;

  private static final double MAX_DELETED_SHARE_WHEN_SHORT = 1 / 64.0;

  private final List<Level> levels;
  private final int highest;
  private final Predicate<Claim> isFree;
  private final double flushed;
  private final long maxMergeBytes;
  private final long maxBaseMergeBytes;

  /** What the upper levels may hold, and what they do, as {@link #burden}. */
  private final double allowed;

  private final long held;

  /** Higher than the least only if there would otherwise be too few levels. */
  private final double ratio;

  /** No level above {@code highest} will be given a run, and only free columns are chosen. */
  public MergePolicy(List<Level> levels, int highest, StoreLimits limits, Predicate<Claim> isFree) {
    this.levels = levels;
    this.highest = highest;
    this.isFree = isFree;
    flushed = limits.bufferBytes() * FLUSHED_SHARE;
    maxMergeBytes = MAX_MERGE_RUNS * limits.runBytes();
    maxBaseMergeBytes = Math.min(maxMergeBytes, MAX_BASE_MERGE_BUFFERS * limits.bufferBytes());
    long base = levels.get(RunSet.BASE).bytes();
    allowed = base > SMALL_BASE_FLUSHES * flushed ? MAX_SHARE_OF_BASE * base : 0;
    held = levels.stream().limit(RunSet.BASE).mapToLong(level -> burden(level.runs())).sum();
    double growth = Math.pow(allowed / (2 * flushed), 1.0 / (RunSet.BASE - highest));
    ratio = Math.max(MIN_RATIO, growth - 1 / 2.0);
  }

  /** Returns the level that a flush goes into: the one above all that are in use, if it may. */
  public int top() {
    int used = 0;
    while (used < RunSet.BASE && levels.get(used).runs().isEmpty()) {
      used++;
    }
    return used == RunSet.BASE && allowed == 0 ? used : Math.min(used, Math.max(highest, used - 1));
  }

  /** Returns a merge that must come before the next flush, or else merging would get dearer. */
  public @Nullable Column chooseOverdue() {
    if (held > OVERDUE_SHARE * allowed + OVERDUE_FLUSHES * flushed) {
      Column densest = chooseDensest();
      return densest != null ? densest : chooseOutgrown(ratio);
    }
    return levels.get(highest).runs().isEmpty() ? null : chooseOutgrown(ratio / OVERDUE_SIZE);
  }

  /** Returns null if every level is within its size, and deleted rows take little of the disk. */
  public @Nullable Column choose(boolean isShortOfSpace) {
    Column column = chooseOutgrown(ratio);
    if (column == null && held > allowed) {
      column = chooseDensest();
    }
    return column != null
        ? column
        : chooseDeletes(isShortOfSpace ? MAX_DELETED_SHARE_WHEN_SHORT : MAX_DELETED_SHARE);
  }

  /** Returns the runs of a level that must be rewritten to take in a layer's entries. */
  public static List<Run> touched(List<? extends Layer> sources, Level target, RunPages pages) {
    List<Run> runs = target.runs();
    List<Run> touched = new ArrayList<>();
    try (MergedEntries entries = new MergedEntries(sources, null, pages)) {
      for (byte[] from = {}; !runs.isEmpty() && entries.seek(from); ) {
        byte[] key = Arrays.copyOf(entries.entry().key, entries.entry().keyLength);
        int position = takerOf(key, target);
        touched.add(runs.get(position));
        if (position + 1 == runs.size()) {
          break;
        }
        from = runs.get(position + 1).firstKey();
      }
    }
    return touched;
  }

  /** A run also takes the keys up to the next one, or each of those would make a tiny run. */
  static int takerOf(byte[] key, Level level) {
    int position = Math.min(level.positionOf(key), level.runs().size() - 1);
    boolean isBefore = position > 0 && Keys.isBelow(key, level.runs().get(position).firstKey());
    return isBefore ? position - 1 : position;
  }

  /** Finds the highest run that lies over at most so many times its size, and is worth sinking. */
  private @Nullable Column chooseOutgrown(double times) {
    for (int level = 0; level < RunSet.BASE; level++) {
      List<Run> runs = levels.get(level).runs();
      for (int i = 0; i < runs.size(); i++) {
        Column column = plan(level, runs.subList(i, i + 1), times);
        if (column == null && level == highest) {
          column = planTogether(level, runs.subList(i, runs.size()), times);
        }
        if (column != null && isFree.test(column.claim())) {
          return widen(column, runs.subList(i, runs.size()));
        }
      }
    }
    return null;
  }

  /**
   * Plans for the first run and those that start over the same run below. Each may stay smaller
   * than that one however many they become, and every flush would rewrite them all.
   */
  private @Nullable Column planTogether(int level, List<Run> runs, double times) {
    List<Run> below = new Column(levels, level, runs.subList(0, 1)).below();
    int count = 1;
    while (!below.isEmpty()
        && count < Math.min(runs.size(), MAX_MERGE_RUNS)
        && Keys.isBelow(runs.get(count).firstKey(), below.getLast().end())) {
      count++;
    }
    return count > 1 ? plan(level, runs.subList(0, count), times) : null;
  }

  /** Returns how far some runs should sink now, or null if they should stay. */
  private @Nullable Column plan(int level, List<Run> runs, double times) {
    Column column = new Column(levels, level, runs);
    List<Run> below = column.below();
    if (!hasOutgrown(column, below, times)) {
      return null;
    }
    long own = column.bytes();
    int merged = sink(column).levelsWithRuns();
    if (merged >= MIN_LEVELS_MERGED
        || column.target() == RunSet.BASE
        || (level == highest && !below.isEmpty())
        || (merged == 2 && column.bytes() - own <= REMNANT_SHARE * own)) {
      return column;
    }
    Column moved = new Column(levels, level, runs);
    while (moved.below().isEmpty()) {
      moved.add(List.of());
    }
    return moved.target() > level ? moved : null;
  }

  /** The base is not rewritten early for the lack of levels, since its share decides that. */
  private boolean hasOutgrown(Column column, List<Run> below, double times) {
    double scale = column.target() + 1 == RunSet.BASE ? MIN_RATIO / ratio : 1;
    return Column.bytesOf(below) <= scale * times * column.bytes();
  }

  /** Takes in one level, and then each that the column has outgrown. */
  private Column sink(Column column) {
    column.add(column.below());
    while (column.target() < RunSet.BASE) {
      List<Run> below = column.below();
      if (!hasOutgrown(column, below, ratio) || !fits(column, below)) {
        break;
      }
      column.add(below);
    }
    return column;
  }

  /** Adds the following runs that go the same way, since each merge ends with three syncs. */
  private Column widen(Column first, List<Run> runs) {
    Column widest = first;
    for (int count = first.runsIn(first.top()).size() + 1; count <= runs.size(); count++) {
      Column wider = plan(first.top(), runs.subList(0, count), ratio);
      if (wider == null
          || wider.bytes() > maxBytesInto(wider.target())
          || wider.target() < widest.target()
          || (widest.isMove() && !wider.isMove())
          || !isFree.test(wider.claim())) {
        break;
      }
      widest = wider;
    }
    return widest;
  }

  /** Returns null if every run lies over too much for one merge into the base. */
  private @Nullable Column chooseDensest() {
    Column best = null;
    double bestDensity = 0;
    for (int level = 0; level < RunSet.BASE; level++) {
      for (Run run : levels.get(level).runs()) {
        Column column = new Column(levels, level, List.of(run));
        double density = densityOf(column);
        if (density > bestDensity && isFree.test(column.claim())) {
          bestDensity = density;
          best = column;
        }
      }
    }
    return best;
  }

  /** Extends a column to the base. Returns 0 if it would be too large, and could start lower. */
  private double densityOf(Column column) {
    long burden = 0;
    while (column.target() < RunSet.BASE) {
      List<Run> below = column.below();
      if (column.top() + 1 < RunSet.BASE && !fits(column, below)) {
        return 0;
      }
      burden += burden(column.runsIn(column.target()));
      column.add(below);
    }
    return burden / (1.0 + Column.bytesOf(column.runsIn(RunSet.BASE)));
  }

  private boolean fits(Column column, List<Run> below) {
    return below.isEmpty()
        || column.bytes() + Column.bytesOf(below) <= maxBytesInto(column.target() + 1);
  }

  private long maxBytesInto(int level) {
    return level == RunSet.BASE ? maxBaseMergeBytes : maxMergeBytes;
  }

  /** The deletes of large rows never fill a level, so they sink for the room that they free. */
  private @Nullable Column chooseDeletes(double maxShare) {
    Level base = levels.get(RunSet.BASE);
    Column best = null;
    double bestShare = 0;
    double deletedBytes = 0;
    for (int level = 0; level < RunSet.BASE; level++) {
      for (Run run : levels.get(level).runs()) {
        List<Run> under = base.overlapping(run.firstKey(), run.end());
        long rows = under.stream().mapToLong(each -> each.summary().weight()).sum();
        double share = rows == 0 ? 0 : Math.min(1, (double) run.summary().deletes() / rows);
        deletedBytes += share * Column.bytesOf(under);
        if (share > bestShare) {
          bestShare = share;
          best = new Column(levels, level, List.of(run));
        }
      }
    }
    Column due = best != null && deletedBytes > maxShare * base.bytes() ? sink(best) : null;
    return due != null && isFree.test(due.claim()) ? due : null;
  }

  private static long burden(List<Run> runs) {
    long deletes = runs.stream().mapToLong(run -> run.summary().deletes()).sum();
    return Column.bytesOf(runs) + deletes * EXTRA_BYTES_PER_DELETE;
  }
}
