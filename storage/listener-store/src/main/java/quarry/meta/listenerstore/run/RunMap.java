package quarry.meta.listenerstore.run;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.PagePool;

/**
 * Cuts the keys into slices at the end of every run, so that one search finds a key's run in every
 * level. Levels without runs are left out. Immutable.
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
    NavigableSet<byte[]> sorted = new TreeSet<>(Arrays::compareUnsigned);
    all.forEach(level -> level.runs().forEach(run -> sorted.add(run.end())));
    ends = new SortedKeys(List.copyOf(sorted));
    positions = new int[(ends.size() + 1) * levels.length];
    runs = new Run[positions.length];
    tables = new PagePool.Table[positions.length];
    for (int i = 0; i < positions.length; i++) {
      Level level = levels[i % levels.length];
      int slice = i / levels.length;
      positions[i] = slice == 0 ? 0 : level.positionOf(ends.get(slice - 1));
      Run run = positions[i] < level.runs().size() ? level.runs().get(positions[i]) : null;
      runs[i] = run;
      tables[i] = run == null ? null : run.table();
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
