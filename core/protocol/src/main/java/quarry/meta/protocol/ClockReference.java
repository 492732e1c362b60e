package quarry.meta.protocol;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * What a leader measures steps of the voters' clocks from. Every voter carries it forward on its
 * own monotonic clock, so that the next leader goes on measuring where the last one stopped.
 *
 * @param entryNumber the payload number of a committed entry at which it held
 * @param entryMs that entry's time
 * @param baselineMs the {@link ClockHistory#baselineMs} at that entry
 * @param millis the voters' time at {@code nanos}, less the {@link ClockHistory#openStepsMs}. So it
 *     is the same before and after a step is logged
 * @param nanos a moment of this process's monotonic clock
 */
public record ClockReference(
    long entryNumber, long entryMs, long baselineMs, long millis, long nanos) {
  public long millisAt(long otherNanos) {
    return millis + NANOSECONDS.toMillis(otherNanos - nanos);
  }
}
