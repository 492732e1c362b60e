package quarry.meta.client.routing;

import java.util.concurrent.TimeUnit;

/**
 * How long a node has lately left greetings and pings unanswered, and then answered. Such a node is
 * overloaded, and has neither stopped nor hung. Clients that took its next silence for a failure
 * would dial every node in turn.
 */
final class Lateness {
  private static final long MEMORY_NANOS = TimeUnit.SECONDS.toNanos(15);

  private long silenceNanos;
  private long seenAt;

  void onSilenceEnded(long nanos, long now) {
    if (4 * nanos >= excusedNanos(now)) {
      silenceNanos = Math.max(nanos, excusedNanos(now) / 2);
      seenAt = now;
    }
  }

  /** A few quick replies show that it has recovered. */
  void onReply(long latencyNanos) {
    silenceNanos = Math.min(silenceNanos, Math.max(latencyNanos, silenceNanos / 2));
  }

  /** A wait of up to this long is no sign of a failure. */
  long excusedNanos(long now) {
    return now - seenAt < MEMORY_NANOS ? 2 * silenceNanos : 0;
  }
}
