package quarry.meta.protocol.budget;

import static quarry.meta.protocol.budget.BudgetLimits.ALLOWANCE_BYTES;

import java.util.function.Supplier;
import quarry.meta.protocol.budget.Pool.Priority;

/**
 * What one connection holds of one pool. It spends its allowance first, and draws on the pool in
 * steps, so that a stat costs two additions and no lock. For the connection's thread.
 */
public final class Account {
  /** Some forty stats. */
  private static final int STEP_BYTES = 32 << 10;

  private final Pool pool;
  private final Supplier<String> credential;
  private long held;

  /** What it has of the pool. Never less than it holds beyond its allowance. */
  private long drawn;

  private long shortagesSeen;

  /** Whose name {@link #drawn} is under. An HTTP connection may change its credential. */
  private String drawnFor = "";

  Account(Pool pool, Supplier<String> credential) {
    this.credential = credential;
    this.pool = pool;
  }

  /** Returns false, and takes nothing, if there is no room or the connection has had its share. */
  public boolean take(long bytes) {
    if (held + bytes <= ALLOWANCE_BYTES + drawn) {
      held += bytes;
      return true;
    }
    return held <= pool.shareBytes() && grow(bytes);
  }

  /** As {@link #take}, for more of a message that has been let in already. */
  public boolean grow(long bytes) {
    boolean isSmall = held + bytes <= pool.smallBytes();
    return draw(bytes, isSmall ? pool.priorityOfSmall(credential.get(), bytes) : Priority.LARGE);
  }

  /** As {@link #take}, for what cannot be refused. If this fails, close the connection. */
  public boolean takeEssential(long bytes) {
    return draw(bytes, Priority.ESSENTIAL);
  }

  public void give(long bytes) {
    held -= bytes;
    if (drawn > 0) {
      long needed = Math.max(0, held - ALLOWANCE_BYTES);
      // A connection that is idle, or only polls, keeps nothing, since there may be thousands.
      if (held <= ALLOWANCE_BYTES / 2 || drawn - needed > 2 * STEP_BYTES) {
        pool.give(drawn - needed);
        setDrawn(needed);
      }
    }
  }

  /** Whether even an idle node would refuse this much. */
  public boolean couldNeverTake(long bytes) {
    return bytes > mostBytes();
  }

  /** The most that an idle node would give. */
  public long mostBytes() {
    return pool.ceiling(Priority.LARGE);
  }

  /** The same, for {@link #takeEssential}. */
  public long mostEssentialBytes() {
    return pool.ceiling(Priority.ESSENTIAL) + ALLOWANCE_BYTES;
  }

  /** Whether to stop reading. Half of its share, so that what is already on its way still fits. */
  public boolean isFull() {
    return held > pool.shareBytes() / 2;
  }

  /** Takes over bytes that were taken from the pool on its behalf. */
  void adopt(long bytes) {
    setDrawn(drawn + bytes);
  }

  private void setDrawn(long bytes) {
    if (drawn == 0) {
      drawnFor = credential.get();
    }
    pool.attribute(drawnFor, bytes - drawn);
    drawn = bytes;
  }

  /** Whether it holds part of a pool of which somebody has gone short since the last call. */
  boolean isInTheWay() {
    long before = shortagesSeen;
    shortagesSeen = pool.shortages();
    return held > ALLOWANCE_BYTES && shortagesSeen != before;
  }

  private boolean draw(long bytes, Priority priority) {
    long missing = held + bytes - ALLOWANCE_BYTES - drawn;
    if (missing > 0) {
      long step = Math.max(missing, STEP_BYTES);
      if (!pool.take(step, priority)) {
        return false;
      }
      setDrawn(drawn + step);
    }
    held += bytes;
    return true;
  }
}
