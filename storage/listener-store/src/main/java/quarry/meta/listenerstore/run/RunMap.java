package quarry.meta.listenerstore.run;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.PagePool;

/**
 * Cuts the keys into slices at the end of every run, so that one search finds a key's run in every
 * level. Levels without runs are left out. Between equal ends lies a slice of no keys. Immutable.
 */
final class RunMap {
  final Level[] levels;

  private final SortedKeys ends;

  /** For each slice and level, {@link Level#positionOf} the slice's keys. */
  private final int[] positions;

  private final @Nullable Run[] runs;

  /** Those of the runs, a step nearer. */
  private final PagePool.@Nullable Table[] tables;

  RunMap(List<Level> all) {
    levels = all.stream().filter(level -> !level.runs().isEmpty()).toArray(Level[]::new);
    List<byte[]> sorted = new ArrayList<>();
    for (Level level : levels) {
      sorted.addAll(level.ends());
    }
    // The sort finds the levels to be in order already, and only merges them.
    sorted.sort(Arrays::compareUnsigned);
    ends = new SortedKeys(sorted);
    positions = new int[(ends.size() + 1) * levels.length];
    runs = new Run[positions.length];
    tables = new PagePool.Table[positions.length];
    for (int level = 0; level < levels.length; level++) {
      fill(level);
    }
  }

  /** A level's next run begins to count at the slice that follows its own array among the ends. */
  @SuppressWarnings("ReferenceEquality")
  private void fill(int level) {
    List<Run> own = levels[level].runs();
    List<byte[]> ownEnds = levels[level].ends();
    int slice = 0;
    for (int position = 0; position <= own.size(); position++) {
      Run run = position < own.size() ? own.get(position) : null;
      byte[] end = run == null ? null : ownEnds.get(position);
      do {
        positions[cell(slice, level)] = position;
        runs[cell(slice, level)] = run;
        tables[cell(slice, level)] = run == null ? null : run.table();
      } while (slice++ < ends.size() && ends.get(slice - 1) != end);
    }
  }

  int sliceOf(byte[] key, int at, int length) {
    return ends.countUpTo(key, at, length);
  }

  int position(int slice, int level) {
    return positions[cell(slice, level)];
  }

  /** Returns the first run of a level that ends above a slice's keys. */
  @Nullable Run run(int slice, int level) {
    return runs[cell(slice, level)];
  }

  /** Numbers a slice's run in a level. */
  int cell(int slice, int level) {
    return slice * levels.length + level;
  }

  /** For a cell that has a run. */
  PagePool.Table table(int cell) {
    return requireNonNull(tables[cell]);
  }
}
