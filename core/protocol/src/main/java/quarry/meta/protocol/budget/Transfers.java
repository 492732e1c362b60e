package quarry.meta.protocol.budget;

/**
 * Knows for how many ticks the oldest unfinished message in one direction has been under way, and
 * for how many it has hardly moved.
 */
final class Transfers {
  private long begun;
  private long finished;

  /** How many had begun when {@link #ticks} was last 0. */
  private long awaited;

  private int ticks;
  private long bytesAtProgress;
  private int stalledTicks;

  void begin() {
    begun++;
  }

  void finish() {
    finished++;
  }

  boolean isIdle() {
    return finished == begun;
  }

  /**
   * Returns whether the other end has taken too long.
   *
   * @param movedBytes in this direction, since the connection opened
   */
  boolean tick(long movedBytes, boolean isInTheWay) {
    boolean caughtUp = finished >= awaited;
    if (caughtUp || movedBytes - bytesAtProgress >= BudgetLimits.MIN_PROGRESS_BYTES) {
      bytesAtProgress = movedBytes;
      stalledTicks = 0;
    } else {
      stalledTicks++;
    }
    awaited = caughtUp ? begun : awaited;
    ticks = caughtUp ? 0 : ticks + 1;
    return ticks >= BudgetLimits.TRANSFER_TICKS
        || (isInTheWay && stalledTicks >= BudgetLimits.STALL_TICKS);
  }
}
