package quarry.meta.consensus.latency;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Paces what a voter sends that can wait, copies and backlogs, to what its link has to spare. The
 * rate climbs until the round trips to all other voters lengthen. A queue at this end does that,
 * but so do busy processors, so sending then pauses to tell which. Delay that ends with the pause
 * lowers the rate. Delay that outlasts it is noise, and is allowed for. There is no limit on a node
 * that measures no round trips.
 */
public final class BackgroundSendRate {
  /** Two looks in a row must find a queue this long, since one may be a collector's pause. */
  private static final long QUEUE_NANOS = MILLISECONDS.toNanos(2);

  /** Longer delays are never taken for noise: replication itself may be filling the link. */
  private static final long MAX_NOISE_NANOS = MILLISECONDS.toNanos(50);

  /** At each look, which halves it in three and a half seconds. */
  private static final double NOISE_DECAY = 0.99;

  // In bytes a second.
  private static final double LEAST = 1 << 20;
  private static final double FIRST = 4 << 20;
  private static final double MOST = 1L << 32;

  /** At each look, which trebles the rate in a second. */
  private static final double RISE = 1.06;

  /** Just below the rate that last built a queue, so that the next queue is rarer and shorter. */
  private static final double CAREFUL_RISE = 1.015;

  private static final double FALL = 0.75;

  /** After so many looks without use, what was learnt of the link is out of date. */
  private static final int IDLE_LOOKS = 100;

  /** Time lost to a late poll is made up for, up to this much. */
  private static final long BURST_NANOS = MILLISECONDS.toNanos(2);

  /** A paused sender asks again this often. */
  private static final long PAUSE_POLL_NANOS = MILLISECONDS.toNanos(10);

  private double bytesPerSecond = FIRST;

  /** The rate that last built a queue. */
  private double fullAt;

  private double noiseNanos;
  private boolean limited;
  private boolean queued;
  private boolean heldBack;
  private int idleLooks;
  private long freeAtNanos;

  /** The delay that began the present pause, or 0 if there is none. */
  private long pausedForNanos;

  /** The delay at the pause's last look, or 0 if it had ended. */
  private long drainingNanos;

  public BackgroundSendRate(long now) {
    freeAtNanos = now;
  }

  /** Whether more may be sent. If not, ask again at {@link #freeAtNanos}. */
  public boolean allows(long now) {
    if (pausedForNanos > 0) {
      freeAtNanos = Math.max(freeAtNanos, now + PAUSE_POLL_NANOS);
    }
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
    noiseNanos *= NOISE_DECAY;
    boolean queuedBefore = queued;
    queued = queuedNanos > QUEUE_NANOS + noiseNanos;
    if (pausedForNanos > 0) {
      lookWhilePaused(queuedNanos);
    } else if (queued && queuedBefore) {
      pausedForNanos = queuedNanos;
      drainingNanos = Long.MAX_VALUE;
    } else if (heldBack && !queued) {
      boolean isNearFull = bytesPerSecond < fullAt && bytesPerSecond >= fullAt * FALL;
      bytesPerSecond = Math.min(MOST, bytesPerSecond * (isNearFull ? CAREFUL_RISE : RISE));
    }
    if (idleLooks++ > IDLE_LOOKS) {
      bytesPerSecond = FIRST;
    }
    heldBack = false;
  }

  /** A pause lasts while the delay shrinks, so that a slowly draining queue is not called noise. */
  private void lookWhilePaused(long queuedNanos) {
    if (queuedNanos > QUEUE_NANOS && queuedNanos < drainingNanos) {
      drainingNanos = queuedNanos;
      return;
    }
    boolean hasEnded = queuedNanos <= pausedForNanos / 2;
    if (hasEnded && drainingNanos > 0) {
      // Noise often ends by chance. Unlike a queue, it may be back at the next look.
      drainingNanos = 0;
      return;
    }
    if (hasEnded || queuedNanos > MAX_NOISE_NANOS) {
      fullAt = bytesPerSecond;
      bytesPerSecond = Math.max(LEAST, bytesPerSecond * FALL);
    }
    noiseNanos = Math.max((double) Math.min(MAX_NOISE_NANOS, queuedNanos), noiseNanos / 2);
    pausedForNanos = 0;
    queued = false;
  }

  /** No other voter answers, so there is no replication to protect. */
  void lift() {
    limited = false;
    pausedForNanos = 0;
  }
}
