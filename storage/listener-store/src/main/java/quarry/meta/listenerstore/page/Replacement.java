package quarry.meta.listenerstore.page;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.MemorySegment;
import java.util.function.IntPredicate;
import quarry.meta.listenerstore.io.LazyMemory;

/**
 * Chooses the frames that a full pool reuses, after S3-FIFO. Most pages are read once, so a new one
 * waits in a short queue, on probation. It joins the others, which take turns by a clock, only if
 * it is used meanwhile or soon comes back. A pinned frame is passed over. The pool's lock guards
 * all but the counts of uses. Its tables lie outside the heap, and take memory only as the pool
 * fills.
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

  private static final int ON_PROBATION = 1;
  private static final int PINNED = 2;

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  /** Races lose a use or two, which does no harm. */
  private final MemorySegment uses;

  /** Each frame's flags. */
  private final MemorySegment states;

  /** A ring of the frames on probation, each at most once. */
  private final MemorySegment queue;

  /** Some bits of the tags of about the last pool's worth of pages that came. */
  private final MemorySegment lately;

  /** The same, of the last pages that were read for one row. It is small enough to stay cached. */
  private final MemorySegment passed;

  private final int frames;
  private final int queueLength;
  private int pinnedFrames;
  private int oldest;
  private int queued;
  private int hand;

  Replacement(int frames) {
    this.frames = frames;
    this.queueLength = Math.max(1, frames / PROBATION_SHARE);
    this.uses = LazyMemory.reserve(frames);
    this.states = LazyMemory.reserve(frames);
    this.queue = LazyMemory.reserve((long) queueLength * Integer.BYTES);
    this.lately = LazyMemory.reserve(frames);
    this.passed = LazyMemory.reserve(Math.min(queueLength, MAX_PASSED));
  }

  void countUse(int frame) {
    int count = usesOf(frame);
    if (count < MAX_USES) {
      setUses(frame, count + 1);
    }
  }

  /** Has a frame outlast, or go before, those that reads have not used. */
  void setWanted(int frame, boolean isWanted) {
    setUses(frame, isWanted ? MAX_USES : 0);
  }

  /** At most half of the frames are pinned, so {@link #choose} always has others. */
  boolean canPin() {
    return pinnedFrames < frames / 2;
  }

  void setPinned(int frame, boolean isPinned) {
    if (is(frame, PINNED) != isPinned && (!isPinned || canPin())) {
      set(frame, PINNED, isPinned);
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

  /** Notes a frame's new page. One on probation must have come from {@link #choose}. */
  void admit(int frame, boolean probation) {
    setUses(frame, 0);
    if (probation) {
      set(frame, ON_PROBATION, true);
      queue.setAtIndex(JAVA_INT, (oldest + queued++) % queueLength, frame);
      if (queued > 2 * SETTLING_PAGES) {
        setUses(queue.getAtIndex(JAVA_INT, (oldest + queued - SETTLING_PAGES) % queueLength), 0);
      }
    }
  }

  /** Returns a frame that {@code take} has accepted, or {@link #NONE}. Leaves room in the queue. */
  int choose(IntPredicate take) {
    if (queued == queueLength) {
      int frame = queue.getAtIndex(JAVA_INT, oldest);
      oldest = (oldest + 1) % queueLength;
      queued--;
      set(frame, ON_PROBATION, false);
      if (usesOf(frame) == 0 && !is(frame, PINNED) && take.test(frame)) {
        return frame;
      }
    }
    for (long tries = (MAX_USES + 1L) * frames; tries > 0; tries--) {
      int frame = hand;
      hand = hand + 1 == frames ? 0 : hand + 1;
      if (!is(frame, ON_PROBATION | PINNED)) {
        int count = usesOf(frame);
        if (count > 0) {
          setUses(frame, count - 1);
        } else if (take.test(frame)) {
          return frame;
        }
      }
    }
    return NONE;
  }

  private static boolean mark(MemorySegment marks, long tag) {
    long hash = (tag ^ (tag >>> 23)) * GOLDEN_RATIO;
    long place = ((hash >>> Integer.SIZE) * marks.byteSize()) >>> Integer.SIZE;
    byte mark = (byte) (hash >>> 24);
    boolean wasMarked = marks.get(JAVA_BYTE, place) == mark;
    marks.set(JAVA_BYTE, place, mark);
    return wasMarked;
  }

  private int usesOf(int frame) {
    return uses.get(JAVA_BYTE, frame);
  }

  private void setUses(int frame, int count) {
    uses.set(JAVA_BYTE, frame, (byte) count);
  }

  private boolean is(int frame, int anyFlag) {
    return (states.get(JAVA_BYTE, frame) & anyFlag) != 0;
  }

  private void set(int frame, int flag, boolean isSet) {
    int others = states.get(JAVA_BYTE, frame) & ~flag;
    states.set(JAVA_BYTE, frame, (byte) (isSet ? others | flag : others));
  }
}
