package quarry.meta.listenerstore.merge;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.listenerstore.page.UnpackedGroup;
import quarry.meta.listenerstore.run.Entries;
import quarry.meta.listenerstore.run.Run;
import quarry.meta.listenerstore.run.SortedKeys;
import quarry.meta.namespace.codec.Keys;

/** Decides where a merge's new runs end. */
public final class RunBoundaries {
  /**
   * A run ends early rather than lie over more runs of the next level, which one merge rewrites.
   */
  static final int MAX_RUNS_BELOW = 12;

  /** Keys that no new run may span. */
  private final SortedKeys walls;

  /** The first keys of the next level's runs. Ending there spares a later merge one of them. */
  private final SortedKeys seams;

  private final long runBytes;
  private int wall;
  private int seam;
  private int seamsCrossed;

  /** The nearer of the next wall and the next seam, so that most keys take one comparison. */
  private byte @Nullable [] next;

  /**
   * For runs of about {@code runBytes}.
   *
   * @param staying the runs of the same level that the merge leaves alone
   * @param below the runs of the next level
   */
  public RunBoundaries(List<Run> staying, List<Run> below, long runBytes) {
    this.walls = new SortedKeys(staying.stream().map(Run::firstKey).toList());
    this.seams = new SortedKeys(below.stream().map(Run::firstKey).toList());
    this.runBytes = runBytes;
    aim();
  }

  /** Whether a run of this size should end before an entry. Called for each, in order. */
  boolean isDueBefore(Entries entry, long bytes) {
    boolean due = bytes >= (seams.size() == 0 ? runBytes : 2 * runBytes);
    if (next != null && !entry.isBelow(next)) {
      byte[] key = Arrays.copyOfRange(entry.key, entry.keyAt, entry.keyAt + entry.keyLength);
      int wallsPassed = walls.countUpTo(key);
      int seamsPassed = seams.countUpTo(key);
      seamsCrossed += seamsPassed - seam;
      due |= wallsPassed > wall || bytes >= runBytes / 2 || seamsCrossed > MAX_RUNS_BELOW;
      wall = wallsPassed;
      seam = seamsPassed;
      aim();
    }
    seamsCrossed = due ? 0 : seamsCrossed;
    return due;
  }

  /**
   * Whether no wall or seam lies before the end of a group, so that one call above will do for it.
   */
  boolean spares(UnpackedGroup group) {
    return next == null || group.endsBelow(next, 0, next.length);
  }

  private void aim() {
    next = wall < walls.size() ? walls.get(wall) : null;
    if (seam < seams.size() && (next == null || Keys.isBelow(seams.get(seam), next))) {
      next = seams.get(seam);
    }
  }
}
