package quarry.meta.listenerstore.run;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.PageFormat;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;

/** Ascending runs that share no key range. Immutable. */
public final class Level implements Layer {
  public static final Level EMPTY = new Level(List.of());

  /** With more than a quarter of the pool, filters would push out the indexes and each other. */
  private static final int POOL_PER_FILTER_BYTE = 4;

  private static final Comparator<Run> IN_ORDER =
      Comparator.comparing(Run::firstKey, Arrays::compareUnsigned);

  private final List<Run> runs;
  private final SortedKeys ends;
  private final long[] weightBefore;
  private final long bytes;
  private final long filterBytes;

  public Level(List<Run> runs) {
    this.runs = List.copyOf(runs);
    this.weightBefore = new long[runs.size() + 1];
    List<byte[]> keys = new ArrayList<>(runs.size());
    long pages = 0;
    long filterPages = 0;
    for (int i = 0; i < runs.size(); i++) {
      Run run = runs.get(i);
      if (i > 0 && Keys.isBelow(run.firstKey(), keys.getLast())) {
        throw StoreFailures.damaged(run.summary().name() + " overlaps the run before it");
      }
      keys.add(run.end());
      pages += run.summary().pages();
      filterPages += run.filterPages();
      weightBefore[i + 1] = weightBefore[i] + run.summary().weight();
    }
    this.ends = new SortedKeys(keys);
    this.bytes = pages * PageFormat.SIZE;
    this.filterBytes = filterPages * PageFormat.SIZE;
  }

  public List<Run> runs() {
    return runs;
  }

  /** Returns each run's {@link Run#end}. */
  List<byte[]> ends() {
    return ends.asList();
  }

  public long bytes() {
    return bytes;
  }

  /** Returns the position of the first run that ends above a key; the number of runs if none. */
  public int positionOf(byte[] key) {
    return ends.countUpTo(key);
  }

  int positionOf(byte[] key, int length) {
    return ends.countUpTo(key, 0, length);
  }

  /** Returns the runs whose key ranges meet the keys from one up to another. */
  public List<Run> overlapping(byte[] from, byte[] to) {
    int end = positionOf(to);
    boolean meetsNext = end < runs.size() && Keys.isBelow(runs.get(end).firstKey(), to);
    return runs.subList(positionOf(from), meetsNext ? end + 1 : end);
  }

  /** Returns a level with some runs in the place of others. */
  public Level replace(Collection<Run> removed, List<Run> added) {
    List<Run> next = new ArrayList<>(runs);
    for (Run run : removed) {
      int position = Collections.binarySearch(next, run, IN_ORDER);
      if (position >= 0 && next.get(position).equals(run)) {
        next.remove(position);
      }
    }
    for (Run run : added) {
      int position = Collections.binarySearch(next, run, IN_ORDER);
      next.add(position < 0 ? ~position : position, run);
    }
    return new Level(next);
  }

  @Override
  public Found get(byte[] key, int length, long hash, RunPages pages, ByteWriter out) {
    int position = positionOf(key, length);
    return position == ends.size()
        ? Found.NOTHING
        : runs.get(position).get(key, length, hash, pages, filtersFit(pages), out);
  }

  /** Whether its filters would stay in the pool, and so are worth fetching. */
  boolean filtersFit(RunPages pages) {
    return filterBytes <= pages.poolBytes() / POOL_PER_FILTER_BYTE;
  }

  @Override
  public Entries entries(byte @Nullable [] to, RunPages pages) {
    return new LevelEntries(this, to, pages);
  }

  @Override
  public long weightBelow(byte[] key, RunPages pages) {
    int position = positionOf(key);
    return weightBefore[position]
        + (position == ends.size() ? 0 : runs.get(position).weightBelow(key, pages));
  }

  @Override
  public List<byte[]> landmarks(int tier, byte[] from, byte[] to, RunPages pages) {
    int position = positionOf(from);
    if (tier == 0 || position == ends.size()) {
      return ends.between(from, to);
    }
    Run run = runs.get(position);
    return tier == 1 ? run.rootLandmarks(from, to) : run.pageLandmarks(from, to, pages);
  }
}
