package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides how long a call may wait for others to share its packet, which costs a node far more than
 * a call does. All clients write to one machine, and routed reads scatter over all owners. The wait
 * is a share of what calls take anyway, so packets become fewer as a node fills up. See
 * journal/thousand-nodes.md.
 */
final class Gathering {
  /** An event loop's timer cannot keep a shorter time. */
  private static final long MIN_NANOS = MILLISECONDS.toNanos(1);

  /** With fewer calls in flight, the next is unlikely to come in time. */
  private static final int MIN_IN_FLIGHT = 8;

  /** A listener that answers this soon has time to spare, and its callers would notice a wait. */
  private static final long QUICK_READ_NANOS = MILLISECONDS.toNanos(8);

  private static final long MAX_READ_WAIT_NANOS = MILLISECONDS.toNanos(6);
  private static final long MAX_WRITE_WAIT_NANOS = MILLISECONDS.toNanos(8);

  /** The mean covers about the last 256 writes. */
  private static final int MEAN_SHIFT = 8;

  private long writeWaitNanos;

  void onWriteAnswered(long latencyNanos) {
    writeWaitNanos +=
        (Math.min(latencyNanos / 4, MAX_WRITE_WAIT_NANOS) - writeWaitNanos) >> MEAN_SHIFT;
  }

  long forWrite(int inFlight) {
    return ifWorthIt(writeWaitNanos, inFlight);
  }

  static long forRoutedRead(long meanLatencyNanos, int inFlight) {
    long nanos = Math.min(MAX_READ_WAIT_NANOS, (meanLatencyNanos - QUICK_READ_NANOS) / 3);
    return ifWorthIt(nanos, inFlight);
  }

  private static long ifWorthIt(long nanos, int inFlight) {
    return inFlight < MIN_IN_FLIGHT || nanos < MIN_NANOS ? 0 : nanos;
  }
}
