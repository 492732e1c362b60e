package quarry.meta.bench.load;

import java.util.function.LongToDoubleFunction;

/**
 * A run's timing, on the {@link System#nanoTime} clock: a warm-up, then the timed seconds.
 *
 * @param beginNanos when the warm-up begins
 * @param isSteady whether the rates never double
 */
record Schedule(long beginNanos, int warmUpSeconds, int seconds, boolean isSteady) {
  static final long SECOND_NANOS = 1_000_000_000;

  private static final int BURST_PERIOD_SECONDS = 30;
  private static final int BURST_SECOND = 15;

  /** The share of the rate at which the warm-up begins. Cold JVMs could not keep up with more. */
  private static final double FIRST_SHARE = 0.02;

  /** From half of a cluster's peak, this is three times the peak. */
  private static final int SURGE_FACTOR = 6;

  private static final int SURGE_FROM_SECOND = 5;
  private static final int SURGE_SECONDS = 30;

  /** A rate's multiple over time, which is never above {@code top}. */
  record Curve(double top, LongToDoubleFunction factor) {}

  Curve bursts() {
    return new Curve(2, this::rateFactor);
  }

  /** One long surge in place of the bursts. */
  Curve surge() {
    return new Curve(
        SURGE_FACTOR,
        nanos -> {
          long second = Math.floorDiv(nanos - startNanos(), SECOND_NANOS) - SURGE_FROM_SECOND;
          return second >= 0 && second < SURGE_SECONDS
              ? SURGE_FACTOR
              : Math.min(1, rateFactor(nanos));
        });
  }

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
    return !isSteady && timed / SECOND_NANOS % BURST_PERIOD_SECONDS == BURST_SECOND ? 2 : 1;
  }
}
