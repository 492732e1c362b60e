package quarry.meta.consensus.latency;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/** The round trips to one other voter, from one core thread to the other and back. */
final class RoundTrips {
  /** How fast the shortest trip is forgotten, so that a longer route stops looking like a queue. */
  private static final long FORGET_NANOS_PER_TRIP = MICROSECONDS.toNanos(20);

  private final RecentDurations trips = new RecentDurations();
  private long shortestNanos = Long.MAX_VALUE / 2;
  private boolean waiting;
  private long waitingSinceNanos;

  void onPing(long now) {
    if (!waiting) {
      waiting = true;
      waitingSinceNanos = now;
    }
  }

  /** The pings that were held up together count once, so that one hiccup is one bad sample. */
  void onPong(long pingNanos, long now) {
    if (waiting && pingNanos >= waitingSinceNanos && pingNanos <= now) {
      waiting = false;
      long trip = now - waitingSinceNanos;
      trips.add(trip);
      shortestNanos = Math.min(trip, shortestNanos + FORGET_NANOS_PER_TRIP);
    }
  }

  /** What a trip takes as a rule. */
  long typicalNanos(long now) {
    return Math.max(trips.typical(), waitingNanos(now));
  }

  /** How much longer than the shortest the latest trip took. */
  long queuedNanos(long now) {
    return Math.max(trips.latest(), waitingNanos(now)) - shortestNanos;
  }

  private long waitingNanos(long now) {
    return waiting ? now - waitingSinceNanos : 0;
  }
}
