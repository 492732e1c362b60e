package quarry.meta.ledgerview.billing;

import java.time.Instant;

/**
 * A period that the log's time has passed. It covers the entries from {@code firstIndex} to {@code
 * lastIndex}, of which there may be none. The entry after those closed it.
 *
 * @param number counts periods in the order of their closing, from 1
 * @param missingMs the part of it for which nothing was counted
 * @param complete whether its sums are exact
 * @param historyId of the log that the indexes belong to; 0 at format level 1
 */
public record ClosedPeriod(
    long number,
    long startMs,
    long endMs,
    long firstIndex,
    long lastIndex,
    long missingMs,
    boolean complete,
    long historyId) {

  /**
   * A log proves no period that begins before it is known to have served. It may only have stood
   * by, while another cluster took the writes.
   */
  public boolean beginsBefore(long servedSinceMs) {
    return startMs < servedSinceMs;
  }

  public ClosedPeriod completed() {
    return new ClosedPeriod(
        number, startMs, endMs, firstIndex, lastIndex, missingMs, true, historyId);
  }

  /** The same period with sums that are not exact, and nothing counted for the given time. */
  ClosedPeriod incomplete(long uncountedMs) {
    return new ClosedPeriod(
        number, startMs, endMs, firstIndex, lastIndex, uncountedMs, false, historyId);
  }

  /** Its start and end, for people. */
  public String span() {
    return Instant.ofEpochMilli(startMs) + " to " + Instant.ofEpochMilli(endMs);
  }
}
