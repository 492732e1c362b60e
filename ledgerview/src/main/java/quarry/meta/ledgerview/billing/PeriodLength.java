package quarry.meta.ledgerview.billing;

import java.time.Duration;

/** The length of billing periods, which end at its multiples since 1970-01-01 UTC. */
public record PeriodLength(long millis) {
  private static final long DAY_MS = Duration.ofDays(1).toMillis();

  /** An idle cluster logs its time once a second. */
  private static final long UNIT_MS = 1000;

  private static final long MAX_MS = 366 * DAY_MS;

  public static final PeriodLength DAY = new PeriodLength(DAY_MS);

  public PeriodLength {
    if (millis < UNIT_MS || millis > MAX_MS || millis % UNIT_MS != 0) {
      throw new IllegalArgumentException(
          "a billing period must be a whole number of seconds, from 1s to 366d");
    }
  }

  /** Whether every month begins and ends with a period. */
  public boolean fitsMonths() {
    return DAY_MS % millis == 0;
  }

  long startOf(long timeMs) {
    return timeMs - Math.floorMod(timeMs, millis);
  }

  long endOf(long timeMs) {
    return startOf(timeMs) + millis;
  }
}
