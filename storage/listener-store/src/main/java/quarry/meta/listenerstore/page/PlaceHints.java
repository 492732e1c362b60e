package quarry.meta.listenerstore.page;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;
import quarry.meta.listenerstore.io.LazyMemory;

/**
 * Where searches have lately found keys and folders, in runs whose hash index is not in memory. It
 * does that index's job for the busy keys alone. A hint is always the place of some row of the run
 * that it is asked for, but may be another key's, so the caller compares. Thread-safe.
 */
public final class PlaceHints {
  /** What {@link #find} returns without a hint. */
  public static final int NONE = -1;

  // A slot holds a run's serial, eight bits of a hash, and a place.
  private static final int PLACE_BITS = 24;
  private static final long PLACE_MASK = (1 << PLACE_BITS) - 1;
  private static final VarHandle SLOT = JAVA_LONG.varHandle().withInvokeExactBehavior();

  private final MemorySegment memory;
  private final long slots;

  PlaceHints(long bytes) {
    this.slots = Math.clamp(bytes / Long.BYTES, 1, Integer.MAX_VALUE);
    this.memory = LazyMemory.reserve(slots * Long.BYTES);
  }

  /** Returns a hash's slot as it is, for {@link #find}. A loop of these overlaps their waits. */
  public long load(long hash) {
    return (long) SLOT.getOpaque(memory, offsetOf(hash));
  }

  /** Returns the place that a slot has for a hash in a run, or {@link #NONE}. */
  public static int find(long slot, PagePool.Table run, long hash) {
    return (slot & ~PLACE_MASK) == labelOf(run, hash) && isNamed(run)
        ? (int) (slot & PLACE_MASK)
        : NONE;
  }

  public void note(PagePool.Table run, long hash, long place) {
    if (place <= PLACE_MASK && isNamed(run)) {
      SLOT.setOpaque(memory, offsetOf(hash), labelOf(run, hash) | place);
    }
  }

  void discard() {
    LazyMemory.discard(memory);
  }

  /** A process would need a century to write more runs than a slot can tell apart. */
  private static boolean isNamed(PagePool.Table run) {
    return run.serial >>> Integer.SIZE == 0;
  }

  private static long labelOf(PagePool.Table run, long hash) {
    return run.serial << Integer.SIZE | (hash & 0xFFL << PLACE_BITS);
  }

  private long offsetOf(long hash) {
    return (((hash >>> Integer.SIZE) * slots) >>> Integer.SIZE) * Long.BYTES;
  }
}
