package quarry.meta.listenerstore.merge;

import java.util.ArrayList;
import java.util.List;
import quarry.meta.listenerstore.run.Level;
import quarry.meta.listenerstore.run.Run;
import quarry.meta.listenerstore.run.RunSet;
import quarry.meta.namespace.codec.Keys;

/**
 * What one merge reads: neighbouring runs of one level, and all that lies under them down to a
 * target level. Each level's runs may widen its key range for the levels below. So no entry ever
 * sinks past an older entry of the same key.
 */
public final class Column {
  private final List<Level> levels;
  private final int top;

  /** The runs of each level from the top to the target. */
  private final List<List<Run>> runs = new ArrayList<>();

  private byte[] from;
  private byte[] to;
  private long bytes;

  Column(List<Level> levels, int top, List<Run> first) {
    this.levels = levels;
    this.top = top;
    this.from = first.getFirst().firstKey();
    this.to = first.getLast().end();
    add(first);
  }

  public int top() {
    return top;
  }

  public int target() {
    return top + runs.size() - 1;
  }

  /** Its runs in a level from the top to the target. */
  public List<Run> runsIn(int level) {
    return runs.get(level - top);
  }

  /** Returns its levels above the target that have runs, the newest first. */
  public List<Level> sources() {
    return runs.stream()
        .limit(runs.size() - 1L)
        .filter(level -> !level.isEmpty())
        .map(Level::new)
        .toList();
  }

  /** Includes the run of the target level that takes its first key, which may lie beside it. */
  public Claim claim() {
    Level target = levels.get(target());
    if (target.runs().isEmpty()) {
      return new Claim(top, target(), from, to);
    }
    Run taker = target.runs().get(MergePolicy.takerOf(from, target));
    return new Claim(
        top,
        target(),
        Keys.isBelow(taker.firstKey(), from) ? taker.firstKey() : from,
        Keys.isBelow(to, taker.end()) ? taker.end() : to);
  }

  int levelsWithRuns() {
    return (int) runs.stream().filter(level -> !level.isEmpty()).count();
  }

  /** Whether its runs meet no others, and are fit for the target level as they are. */
  public boolean isMove() {
    return target() < RunSet.BASE
        && runs.stream().skip(1).allMatch(List::isEmpty)
        && runs.getFirst().stream()
            .map(run -> levels.get(target() + 1).overlapping(run.firstKey(), run.end()))
            .allMatch(below -> below.size() <= RunBoundaries.MAX_RUNS_BELOW + 1);
  }

  public long bytes() {
    return bytes;
  }

  /** Returns what it would take in from the level below the target. */
  List<Run> below() {
    return levels.get(target() + 1).overlapping(from, to);
  }

  /** Makes the next level the target. Takes the result of {@link #below}. */
  void add(List<Run> below) {
    runs.add(below);
    bytes += bytesOf(below);
    if (!below.isEmpty()) {
      from = Keys.isBelow(below.getFirst().firstKey(), from) ? below.getFirst().firstKey() : from;
      to = Keys.isBelow(to, below.getLast().end()) ? below.getLast().end() : to;
    }
  }

  public static long bytesOf(List<Run> runs) {
    long sum = 0;
    for (Run run : runs) {
      sum += run.summary().bytes();
    }
    return sum;
  }
}
