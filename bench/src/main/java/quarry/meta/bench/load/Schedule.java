package quarry.meta.bench.load;

/**
 * A run's timing, on the {@link System#nanoTime} clock: a warm-up, then the timed seconds.
 *
 * @param beginNanos when the warm-up begins
 */
record Schedule(long beginNanos, int warmUpSeconds, int seconds) {
  static final long SECOND_NANOS = 1_000_000_000;

  private static final int BURST_PERIOD_SECONDS = 30;
  private static final int BURST_SECOND = 15;

  /** The share of the rate at which the warm-up begins. Cold JVMs could not keep up with more. */
  private static final double FIRST_SHARE = 0.02;

  long startNanos() {
    return beginNanos + warmUpSeconds * SECOND_NANOS;
  }

  long endNanos() {
    return startNanos() + seconds * SECOND_NANOS;
  }

  /** The rate climbs through the first half of the warm-up, and later doubles for 1 s in 30. */
  double rateFactor(long nanos) {
    long timed = nanos - startNanos();
    if (timed < 0) {
      double climbed = 2.0 * (nanos - beginNanos) / (warmUpSeconds * SECOND_NANOS);
      return Math.clamp(climbed, FIRST_SHARE, 1);
    }
    return timed / SECOND_NANOS % BURST_PERIOD_SECONDS == BURST_SECOND ? 2 : 1;
  }
}
