package quarry.meta.ledgerview.billing;

/**
 * The period that is being measured.
 *
 * @param firstIndex of its first log entry
 * @param timeMs how far it has got; before its end
 * @param missingMs how much of the time up to there was not measured
 * @param complete false once any entry of it has been missed, or the log's time has gone back
 */
public record OpenPeriod(
    long startMs, long firstIndex, long timeMs, long missingMs, boolean complete) {

  /** The clock that accounts go by. It stands still while entries are missing. */
  long measuredMs() {
    return timeMs - startMs - missingMs;
  }

  OpenPeriod measuredUntil(long laterMs) {
    return new OpenPeriod(startMs, firstIndex, laterMs, missingMs, complete);
  }

  OpenPeriod missingUntil(long laterMs) {
    return new OpenPeriod(startMs, firstIndex, laterMs, missingMs + laterMs - timeMs, false);
  }

  OpenPeriod incomplete() {
    return missingUntil(timeMs);
  }
}
