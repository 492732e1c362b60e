package quarry.meta.listenerstore.run;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The levels at one moment, from the newest rows to the base. It keeps its runs open until its last
 * user lets go. Any thread may.
 */
public final class RunSet {
  public static final int LEVELS = 8;
  public static final int BASE = LEVELS - 1;

  final RunMap map;

  private final List<Level> levels;
  private final Consumer<Run> onUnused;
  private final AtomicInteger users = new AtomicInteger(1);

  /** The caller is its first user. {@code onUnused} is told of each run that no set holds. */
  public RunSet(List<Level> levels, Consumer<Run> onUnused) {
    this.levels = List.copyOf(levels);
    this.map = new RunMap(levels);
    this.onUnused = onUnused;
    for (Level level : levels) {
      level.runs().forEach(Run::retain);
    }
  }

  public List<Level> levels() {
    return levels;
  }

  public Stream<Run> runs() {
    return levels.stream().flatMap(level -> level.runs().stream());
  }

  public long bytes() {
    return levels.stream().mapToLong(Level::bytes).sum();
  }

  /** Returns keys that cut its largest level into at most so many similar parts. */
  public List<byte[]> splits(int ranges) {
    List<byte[]> keys =
        Collections.max(levels, Comparator.comparingLong(Level::bytes)).runs().stream()
            .flatMap(Run::indexPageKeys)
            .toList();
    return IntStream.range(1, ranges)
        .map(part -> (int) ((long) part * keys.size() / ranges))
        .filter(position -> position > 0)
        .mapToObj(keys::get)
        .filter(key -> !Arrays.equals(key, keys.getFirst()))
        .distinct() // Equal keys are the same array.
        .toList();
  }

  /** For a caller that is, or is sure of, another user. */
  public RunSet retain() {
    users.incrementAndGet();
    return this;
  }

  public void release() {
    if (users.decrementAndGet() == 0) {
      for (Level level : levels) {
        for (Run run : level.runs()) {
          if (run.release()) {
            onUnused.accept(run);
          }
        }
      }
    }
  }
}
