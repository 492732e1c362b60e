package quarry.meta.consensus.relay;

/**
 * How far apart a small listener keeps its checks. A read waits up to that long at every level of
 * the tree, and each check costs the node and its parent two packets each. So the pace is as short
 * as both machines have time for, and never longer than the one in the settings.
 */
final class CheckSpacing {
  /** Leaves room for a burst of reads, and for a fifth of the core to be stolen by its host. */
  private static final double SLOWER_ABOVE = 0.75;

  private static final double FASTER_BELOW = 0.6;

  /** The pace moves in tenths of the longest. */
  private static final int LONGEST_STEPS = 10;

  /** Each step saves less than the one before, and costs more packets. */
  private static final int SHORTEST_STEPS = 3;

  private final long longestNanos;
  private int steps = LONGEST_STEPS;
  private boolean isBusy;

  CheckSpacing(long longestNanos) {
    this.longestNanos = longestNanos;
  }

  /** Takes the share of the last second for which this machine was busy. Backs off faster. */
  void onLoad(double load) {
    isBusy = load > (isBusy ? FASTER_BELOW : SLOWER_ABOVE);
    int change = load > SLOWER_ABOVE ? 2 : load < FASTER_BELOW ? -1 : 0;
    steps = Math.clamp(steps + change, SHORTEST_STEPS, LONGEST_STEPS);
  }

  /** Whether this machine has lately had little time to spare. */
  boolean isBusy() {
    return isBusy;
  }

  /** What this machine has time for, and so asks of its paced children, even if it is unpaced. */
  int tenths() {
    return steps;
  }

  /** The pace to keep below a parent that asks for so many tenths. */
  long nanosBelow(int parentTenths) {
    return longestNanos * Math.clamp(parentTenths, steps, LONGEST_STEPS) / LONGEST_STEPS;
  }
}
