package quarry.meta.listenerstore.page;

import java.util.function.IntPredicate;

/**
 * Chooses the frames that a full pool reuses, after S3-FIFO. Most pages are read once, so a new one
 * waits in a short queue, on probation. It joins the others, which take turns by a clock, only if
 * it is used meanwhile or soon comes back. The pool's lock guards all but the counts of uses.
 */
final class Replacement {
  static final int NONE = -1;

  /** Each use buys a page one more turn of the clock, up to this many. */
  private static final int MAX_USES = 3;

  /** One frame in this many is on probation. */
  private static final int PROBATION_SHARE = 8;

  /** Uses before this many more pages have come are those of the read that fetched the page. */
  private static final int SETTLING_PAGES = 512;

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** Races lose a use or two, which does no harm. */
  private final byte[] uses;

  private final boolean[] onProbation;

  /** A ring of the frames on probation, each at most once. */
  private final int[] queue;

  /** Some bits of the tags of about the last pool's worth of pages that came. */
  private final byte[] lately;

  private int oldest;
  private int queued;
  private int hand;

  Replacement(int frames) {
    this.uses = new byte[frames];
    this.onProbation = new boolean[frames];
    this.queue = new int[Math.max(1, frames / PROBATION_SHARE)];
    this.lately = new byte[frames];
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

  /** Notes that a page has been fetched, and returns whether it probably was not long ago. */
  boolean hasReturned(long tag) {
    long hash = (tag ^ (tag >>> 23)) * GOLDEN_RATIO;
    int place = (int) (((hash >>> Integer.SIZE) * lately.length) >>> Integer.SIZE);
    byte mark = (byte) (hash >>> 24);
    boolean returned = lately[place] == mark;
    lately[place] = mark;
    return returned;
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
      if (uses[frame] == 0 && take.test(frame)) {
        return frame;
      }
    }
    for (long tries = (MAX_USES + 1L) * uses.length; tries > 0; tries--) {
      int frame = hand;
      hand = hand + 1 == uses.length ? 0 : hand + 1;
      if (!onProbation[frame]) {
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
