package quarry.meta.consensus.catchup;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Tells when a copy is so slow that starting again elsewhere risks little. */
final class Crawl {
  private static final long PERIOD_NANOS = SECONDS.toNanos(20);

  /** The rest must take so many times as long as the copy has run, which a move may waste. */
  private static final int TIMES_AS_LONG = 10;

  /** A source's pace is shared by its receivers. */
  private final double soundBytesPerSecond;

  private long beganNanos;
  private long periodNanos;
  private long periodBytes;
  private boolean hasDiskHung;

  Crawl(long limitBytesPerSecond) {
    soundBytesPerSecond =
        (double) Math.min(limitBytesPerSecond, SendPace.LEAST) / CatchUpLimits.MAX_PLACES;
  }

  void onAttached(Download download, long now) {
    beganNanos = now;
    beginPeriod(download, now);
  }

  /** Judges once in each period, and says no in between. */
  boolean isCrawling(Download download, long now) {
    hasDiskHung |= download.hasDiskHung(now);
    if (now - periodNanos < PERIOD_NANOS) {
      return false;
    }
    double rate = 1e9 * (download.writtenBytes() - periodBytes) / (now - periodNanos);
    boolean isOwnFault = hasDiskHung || download.isWaitingForDisk();
    beginPeriod(download, now);
    // A source that sends nothing may be restarting, and is waited for by other rules.
    if (rate == 0 || isOwnFault) {
      return false;
    }
    double secondsLeft = download.missingBytes() / rate;
    return secondsLeft > download.totalBytes() / soundBytesPerSecond
        && secondsLeft > TIMES_AS_LONG * (now - beganNanos) / 1e9;
  }

  private void beginPeriod(Download download, long now) {
    periodNanos = now;
    periodBytes = download.writtenBytes();
    hasDiskHung = false;
  }
}
