package quarry.meta.listenerstore.page;

import java.util.function.IntPredicate;

/**
 * Chooses the frames that a full pool reuses, after S3-FIFO. Most pages are read once, so a new one
 * waits in a short queue, on probation. It joins the others, which take turns by a clock, only if
 * it is used meanwhile or soon comes back. A pinned frame is passed over. The pool's lock guards
 * all but the counts of uses.
 */
final class Replacement {
  static final int NONE = -1;

  /** Each use buys a page one more turn of the clock, up to this many. */
  private static final int MAX_USES = 3;

  /** One frame in this many is on probation. */
  private static final int PROBATION_SHARE = 8;

  /** Uses before this many more pages have come are those of the read that fetched the page. */
  private static final int SETTLING_PAGES = 512;

  /** About a second of a fast disk. */
  private static final int MAX_PASSED = 1 << 16;

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** Races lose a use or two, which does no harm. */
  private final byte[] uses;

  private final boolean[] onProbation;
  private final boolean[] pinned;

  /** A ring of the frames on probation, each at most once. */
  private final int[] queue;

  /** Some bits of the tags of about the last pool's worth of pages that came. */
  private final byte[] lately;

  /** The same, of the last pages that were read for one row. It is small enough to stay cached. */
  private final byte[] passed;

  private int pinnedFrames;
  private int oldest;
  private int queued;
  private int hand;

  Replacement(int frames) {
    this.uses = new byte[frames];
    this.onProbation = new boolean[frames];
    this.queue = new int[Math.max(1, frames / PROBATION_SHARE)];
    this.lately = new byte[frames];
    this.pinned = new boolean[frames];
    this.passed = new byte[Math.clamp(frames / PROBATION_SHARE, 1, MAX_PASSED)];
  }

  void countUse(int frame) {
    if (uses[frame] < MAX_USES) {
      uses[frame]++;
    }
  }

  /** Has a frame outlast, or go before, those that reads have not used. */
  void setWanted(int frame, boolean isWanted) {
    uses[frame] = (byte) (isWanted ? MAX_USES : 0);
  }

  /** At most half of the frames are pinned, so {@link #choose} always has others. */
  boolean canPin() {
    return pinnedFrames < pinned.length / 2;
  }

  void setPinned(int frame, boolean isPinned) {
    if (pinned[frame] != isPinned && (!isPinned || canPin())) {
      pinned[frame] = isPinned;
      pinnedFrames += isPinned ? 1 : -1;
    }
  }

  /** Notes that a page has been fetched, and returns whether it probably was not long ago. */
  boolean hasReturned(long tag) {
    return mark(lately, tag);
  }

  /** The same for a page that is read for one row, and need not enter the pool. */
  boolean passesAgain(long tag) {
    return mark(passed, tag);
  }

  private static boolean mark(byte[] marks, long tag) {
    long hash = (tag ^ (tag >>> 23)) * GOLDEN_RATIO;
    int place = (int) (((hash >>> Integer.SIZE) * marks.length) >>> Integer.SIZE);
    byte mark = (byte) (hash >>> 24);
    boolean wasMarked = marks[place] == mark;
    marks[place] = mark;
    return wasMarked;
  }

  /** Notes a frame's new page. One on probation must have come from {@link #choose}. */
  void admit(int frame, boolean probation) {
    uses[frame] = 0;
    if (probation) {
      onProbation[frame] = true;
      queue[(oldest + queued++) % queue.length] = frame;
      if (queued > 2 * SETTLING_PAGES) {
        uses[queue[(oldest + queued - SETTLING_PAGES) % queue.length]] = 0;
      }
    }
  }

  /** Returns a frame that {@code take} has accepted, or {@link #NONE}. Leaves room in the queue. */
  int choose(IntPredicate take) {
    if (queued == queue.length) {
      int frame = queue[oldest];
      oldest = (oldest + 1) % queue.length;
      queued--;
      onProbation[frame] = false;
      if (uses[frame] == 0 && !pinned[frame] && take.test(frame)) {
        return frame;
      }
    }
    for (long tries = (MAX_USES + 1L) * uses.length; tries > 0; tries--) {
      int frame = hand;
      hand = hand + 1 == uses.length ? 0 : hand + 1;
      if (!onProbation[frame] && !pinned[frame]) {
        if (uses[frame] > 0) {
          uses[frame]--;
        } else if (take.test(frame)) {
          return frame;
        }
      }
    }
    return NONE;
  }
}
