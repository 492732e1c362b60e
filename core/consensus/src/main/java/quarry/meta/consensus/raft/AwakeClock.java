package quarry.meta.consensus.raft;

import quarry.meta.consensus.Clock;

/**
 * Time as Raft's timers see it: from zero, and leaving out most of any stretch in which this thread
 * did not run. After a pause, or on a starved machine, a voter therefore listens before it blames
 * others for the silence.
 */
final class AwakeClock {
  private final Clock clock;
  private final long tickNanos;
  private long lastReading;
  private long now;

  /** The owner must call {@link #advance} at least once a tick while it is awake. */
  AwakeClock(Clock clock, long tickNanos) {
    this.clock = clock;
    this.tickNanos = tickNanos;
    this.lastReading = clock.nanos();
  }

  void advance() {
    long reading = clock.nanos();
    now += Math.clamp(reading - lastReading, 0, tickNanos + tickNanos / 2);
    lastReading = reading;
  }

  long now() {
    return now;
  }

  /** Turns a deadline on this clock into the {@link Clock#nanos} at which to wake. */
  long wakeAt(long deadline) {
    return lastReading + Math.clamp(deadline - now, 0, tickNanos);
  }
}
