package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides how long a read that is routed by its key may wait for others to share its packet. Such
 * reads scatter over all owners, so each would travel nearly alone, and a packet can cost a small
 * listener ten times what a read does. See journal/thousand-nodes.md.
 */
final class ReadGathering {
  /** A listener that answers this soon has time to spare, and its callers would notice a wait. */
  private static final long QUICK_NANOS = MILLISECONDS.toNanos(8);

  private static final int SHARE_OF_EXCESS = 3;

  /** An event loop's timer cannot keep a shorter time. */
  private static final long MIN_NANOS = MILLISECONDS.toNanos(1);

  private static final long MAX_NANOS = MILLISECONDS.toNanos(6);

  /** With fewer reads in flight, the next is unlikely to come in time. */
  private static final int MIN_IN_FLIGHT = 8;

  private ReadGathering() {}

  static long waitNanos(long meanLatencyNanos, int readsInFlight) {
    long nanos = Math.min(MAX_NANOS, (meanLatencyNanos - QUICK_NANOS) / SHARE_OF_EXCESS);
    return readsInFlight < MIN_IN_FLIGHT || nanos < MIN_NANOS ? 0 : nanos;
  }
}
