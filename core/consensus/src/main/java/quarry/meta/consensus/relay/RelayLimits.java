package quarry.meta.consensus.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static quarry.meta.consensus.relay.RelayLimits.MAX_SILENCE_NANOS;

import quarry.meta.protocol.Limits;

/** How long a parent and its child wait for each other. */
final class RelayLimits {
  static final long PING_INTERVAL_NANOS = MILLISECONDS.toNanos(40);

  /**
   * A child's wait before it seeks another parent. Well above a collector's pause, and well below a
   * reader's deadline.
   */
  static final long MIN_PATIENCE_NANOS = MILLISECONDS.toNanos(100);

  static final long MAX_PATIENCE_NANOS = MILLISECONDS.toNanos(800);

  /** A parent silent for this long is dropped even though no other has been found. */
  static final long MAX_SILENCE_NANOS = MILLISECONDS.toNanos(1500);

  /** Many pings long, since dropping a child that has only paused gains nothing. */
  static final long CHILD_EXPIRY_NANOS = SECONDS.toNanos(2);

  private RelayLimits() {}

  /** Called when a replica starts. */
  static void check() {
    Limits.require(
        2 * PING_INTERVAL_NANOS < MIN_PATIENCE_NANOS, "one late ping must not move a child");
    Limits.require(
        MAX_PATIENCE_NANOS < MAX_SILENCE_NANOS,
        "a child must seek a parent before it drops its own");
    Limits.require(
        MAX_SILENCE_NANOS < CHILD_EXPIRY_NANOS,
        "a parent must keep a child that still waits for it");
  }
}
