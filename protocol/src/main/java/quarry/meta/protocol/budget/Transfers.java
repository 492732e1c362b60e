package quarry.meta.protocol.budget;

/**
 * Knows for how many ticks the oldest unfinished message in one direction has been under way. A
 * trickle of bytes does not count as progress; only a whole message does.
 */
final class Transfers {
  private long begun;
  private long finished;

  /** How many had begun when {@link #ticks} was last 0. */
  private long awaited;

  private int ticks;

  void begin() {
    begun++;
  }

  void finish() {
    finished++;
  }

  boolean isIdle() {
    return finished == begun;
  }

  /** Returns whether the other end has taken too long. */
  boolean tick(boolean isInTheWay) {
    if (finished >= awaited) {
      awaited = begun;
      ticks = 0;
      return false;
    }
    ticks++;
    return ticks
        >= (isInTheWay ? BudgetLimits.TRANSFER_TICKS_WHEN_SHORT : BudgetLimits.TRANSFER_TICKS);
  }
}
