package quarry.meta.client;

import java.time.Duration;
import quarry.meta.protocol.Limits;

/**
 * Tells when a pin has expired on a node that cannot say so. It counts from the first call that
 * failed, and not from the last that was answered, since other holders of the snapshot's token may
 * have renewed the pin in between. Thread-safe.
 */
final class PinLease {
  /**
   * Between two failed calls the node may have served other holders, so such a gap counts as at
   * most this fraction of the lease.
   */
  private static final int GAPS_PER_LEASE = 4;

  private final long leaseNanos;
  private boolean isShared;
  private boolean isFailing;
  private long failingSince;
  private long failedAt;

  /** Takes the lease that was asked for. Zero is the node's default. */
  PinLease(Duration asked) {
    this.leaseNanos = Limits.pinLease(asked).toNanos();
  }

  /** Takes the news that the snapshot has a token, so that others may use it too. */
  synchronized void onShared() {
    isShared = true;
  }

  synchronized void onAnswered() {
    isFailing = false;
  }

  /** Takes a call that the node has not answered. Returns whether the lease has run out. */
  synchronized boolean onUnanswered(long startedAt, long now) {
    if (!isFailing) {
      isFailing = true;
      failingSince = startedAt;
    } else if (isShared) {
      failingSince += Math.max(0, startedAt - failedAt - leaseNanos / GAPS_PER_LEASE);
    }
    failedAt = now;
    return now - failingSince > leaseNanos;
  }
}
