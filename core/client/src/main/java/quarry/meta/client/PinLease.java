package quarry.meta.client;

import java.time.Duration;
import quarry.meta.protocol.Limits;

/**
 * Tells when a pin has expired on a node that cannot say so. It counts from the first call that
 * failed, and not from the last that was answered, since other holders of the snapshot's token may
 * have renewed the pin in between. Thread-safe.
 */
final class PinLease {
  private final long leaseNanos;
  private boolean isFailing;
  private long failingSince;

  /** Takes the lease that was asked for. Zero is the node's default. */
  PinLease(Duration asked) {
    this.leaseNanos = Limits.pinLease(asked).toNanos();
  }

  synchronized void onAnswered() {
    isFailing = false;
  }

  /** Takes a call that the node has not answered. Returns whether the lease has run out. */
  synchronized boolean onUnanswered(long startedAt, long now) {
    if (!isFailing) {
      isFailing = true;
      failingSince = startedAt;
    }
    return now - failingSince > leaseNanos;
  }
}
