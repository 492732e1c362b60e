package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides how long a write may wait for others to share its packet. A packet costs a leader far
 * more than a write, and all clients send to that one machine. The wait is a share of what writes
 * take anyway, so it grows, and the packets become fewer, as the leader fills up.
 */
final class WriteGathering {
  private static final int SHARE_OF_LATENCY = 4;

  /** An event loop's timer cannot keep a shorter time. */
  private static final long MIN_NANOS = MILLISECONDS.toNanos(1);

  private static final long MAX_NANOS = MILLISECONDS.toNanos(8);

  /** With fewer writes in flight, the next is unlikely to come in time. */
  private static final int MIN_IN_FLIGHT = 2 * SHARE_OF_LATENCY;

  /** The mean covers about the last 256 writes. */
  private static final int MEAN_SHIFT = 8;

  private long meanNanos;

  void onAnswered(long latencyNanos) {
    meanNanos += (Math.min(latencyNanos, SHARE_OF_LATENCY * MAX_NANOS) - meanNanos) >> MEAN_SHIFT;
  }

  long waitNanos(int writesInFlight) {
    long nanos = meanNanos / SHARE_OF_LATENCY;
    return writesInFlight < MIN_IN_FLIGHT || nanos < MIN_NANOS ? 0 : nanos;
  }
}
