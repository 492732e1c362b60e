package quarry.meta.consensus.latency;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Paces what a voter sends that can wait, copies and backlogs, to what its link has to spare. The
 * rate climbs until the round trips to all other voters lengthen, which shows a queue at this end,
 * and then falls. There is no limit on a node that measures no round trips.
 */
public final class BackgroundSendRate {
  /** Two looks in a row must find a queue this long, since one may be a collector's pause. */
  private static final long QUEUE_NANOS = MILLISECONDS.toNanos(2);

  // In bytes a second.
  private static final double LEAST = 1 << 20;
  private static final double FIRST = 4 << 20;
  private static final double MOST = 1L << 32;

  // At each look. The rate trebles in a second, and holds if one look in five finds a queue.
  private static final double RISE = 1.06;
  private static final double FALL = 0.75;

  /** After so many looks without use, what was learnt of the link is out of date. */
  private static final int IDLE_LOOKS = 100;

  /** Time lost to a late poll is made up for, up to this much. */
  private static final long BURST_NANOS = MILLISECONDS.toNanos(2);

  private double bytesPerSecond = FIRST;
  private boolean limited;
  private boolean queued;
  private boolean heldBack;
  private int idleLooks;
  private long freeAtNanos;

  public BackgroundSendRate(long now) {
    freeAtNanos = now;
  }

  /** Whether more may be sent. If not, ask again at {@link #freeAtNanos}. */
  public boolean allows(long now) {
    boolean allowed = !limited || now >= freeAtNanos;
    heldBack |= !allowed;
    return allowed;
  }

  public long freeAtNanos() {
    return freeAtNanos;
  }

  public void spend(long bytes, long now) {
    idleLooks = 0;
    if (limited) {
      long nanos = (long) (SECONDS.toNanos(bytes) / bytesPerSecond);
      freeAtNanos = Math.max(freeAtNanos, now - BURST_NANOS) + nanos;
    }
  }

  /** Takes, once a heartbeat, the least by which any round trip has lengthened. */
  void look(long queuedNanos) {
    limited = true;
    boolean queuedBefore = queued;
    queued = queuedNanos > QUEUE_NANOS;
    if (idleLooks++ > IDLE_LOOKS) {
      bytesPerSecond = FIRST;
    } else if (queued && queuedBefore) {
      bytesPerSecond = Math.max(LEAST, bytesPerSecond * FALL);
    } else if (heldBack && !queued) {
      bytesPerSecond = Math.min(MOST, bytesPerSecond * RISE);
    }
    heldBack = false;
  }

  /** No other voter answers, so there is no replication to protect. */
  void lift() {
    limited = false;
  }
}
