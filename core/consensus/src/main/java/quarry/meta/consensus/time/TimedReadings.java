package quarry.meta.consensus.time;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * The other voters' wall clocks, from their answers to recent pings. A clock was read after its
 * ping was sent, so unlike an ack, an answer proves that the clock is no further than some time.
 * For one thread at a time.
 */
final class TimedReadings {
  private static final long MAX_AGE_NANOS = SECONDS.toNanos(2);

  /** After a silence, the voters that are up have this long to be heard. */
  private static final long GATHERING_NANOS = SECONDS.toNanos(5);

  private record Reading(long wallMillis, long askedAt) {}

  private final Map<String, Reading> readings = new HashMap<>();

  /** Since when a majority has answered without a break. */
  private long majoritySince;

  private int voters = 1;

  static boolean isRecent(long askedAt, long now) {
    return now - askedAt >= 0 && now - askedAt <= MAX_AGE_NANOS;
  }

  void setOthers(Set<String> others) {
    voters = others.size() + 1;
    readings.keySet().retainAll(others);
  }

  void add(String voter, long wallMillis, long askedAt, long now) {
    forgetOld(now);
    if (!isMajority(readings.size() + 1)) {
      majoritySince = now;
    }
    readings.put(voter, new Reading(wallMillis, askedAt));
  }

  boolean has(String voter, long now) {
    forgetOld(now);
    return readings.containsKey(voter);
  }

  /** Whether the median of all clocks, or else of those that are up, is no further than this. */
  boolean proveAtMost(long millis, long ownMillis, long now) {
    forgetOld(now);
    int heard = readings.size() + 1;
    int proven = ownMillis <= millis ? 1 : 0;
    for (Reading reading : readings.values()) {
      proven += reading.wallMillis + NANOSECONDS.toMillis(now - reading.askedAt) <= millis ? 1 : 0;
    }
    return isMajority(proven)
        || (isMajority(heard) && now - majoritySince >= GATHERING_NANOS && 2 * proven >= heard);
  }

  private boolean isMajority(int count) {
    return 2 * count > voters;
  }

  private void forgetOld(long now) {
    readings.values().removeIf(reading -> !isRecent(reading.askedAt, now));
  }
}
