package quarry.meta.transfer;

import java.time.Duration;
import java.time.Instant;

/** A row's time beside another's. Only {@link #OLDER} and {@link #NEWER} show an order. */
enum Age {
  OLDER,
  SAME,
  NEWER,
  /** They differ, but only by seconds that one of them may have lost. */
  SAME_MINUTE,
  /** They differ, and the later was given by a wrong clock. */
  FUTURE,
  UNKNOWN;

  /** Two sound clocks may be this far apart. */
  static final Duration CLOCK_MARGIN = Duration.ofMinutes(1);

  /** Compares the times at which the key took the two states. */
  static Age ofArrival(KeyState row, KeyState other) {
    return of(row.onArrival(), other.onArrival());
  }

  /** S3 cuts times to whole seconds, so such a time stands for the whole of its second. */
  static Age of(KeyState row, KeyState other) {
    if (!row.dated() || !other.dated()) {
      return UNKNOWN;
    }
    long rowMs = row.record().getModifiedMs();
    long otherMs = other.record().getModifiedMs();
    if (rowMs <= latest(otherMs) && otherMs <= latest(rowMs)) {
      return SAME;
    } else if ((rowMs < otherMs ? other : row).mayBeEarlier()) {
      return UNKNOWN;
    } else if ((rowMs < otherMs ? row : other).toTheMinute()
        && Math.abs(rowMs - otherMs) < KeyState.MINUTE_MS) {
      return SAME_MINUTE;
    } else if (isInFuture(Instant.ofEpochMilli(Math.max(rowMs, otherMs)))) {
      return FUTURE;
    }
    return rowMs < otherMs ? OLDER : NEWER;
  }

  static boolean isInFuture(Instant time) {
    return time.isAfter(Instant.now().plus(CLOCK_MARGIN));
  }

  private static long latest(long millis) {
    return millis % 1000 == 0 ? millis + 999 : millis;
  }
}
