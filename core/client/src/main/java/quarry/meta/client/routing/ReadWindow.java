package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import quarry.meta.protocol.Limits;

/**
 * How many reads one node may owe, and whether it has all the work that it can do. A backlog then
 * waits in the client, for whichever node is free first, and can be refused there at no cost to the
 * node.
 */
final class ReadWindow {
  /** Leaves room for writes and pings, before the node stops reading. */
  private static final int MAX_READS = Limits.REQUESTS_IN_FLIGHT / 2;

  /** A thousand clients at this many still give a listener under half a second of work. */
  private static final int MIN_READS = 32;

  /** Answers slower than this halve the window in one round trip, and quick ones double it. */
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(500);

  /** A prompt answer has queued no longer. Well short of the wait at which a node refuses reads. */
  private static final long PROMPT_NANOS = MILLISECONDS.toNanos(50);

  /** As long as a node's lag limit, since an overloaded node may fall silent or behind. */
  private static final long BUSY_NANOS = MILLISECONDS.toNanos(2000);

  /** One burst, which leaves as a whole. */
  private static final int FIRST_READS = 128;

  private double size = MAX_READS;
  private double promptSize = 1;

  /** Bounds the window after a new connection, and doubles in each round trip. */
  private int easing = MAX_READS;

  private boolean wasBusy;
  private long busyAt;

  int size() {
    return Math.min(easing, (int) size);
  }

  /** How many reads it may owe and still answer promptly. At least one, which tries it again. */
  int promptSize() {
    return Math.min(size(), (int) promptSize);
  }

  /** A node that has just started is slow, and its answers show how much more it can take. */
  void onConnected() {
    easing = FIRST_READS;
    promptSize = 1;
  }

  boolean isEasingIn() {
    return easing < (int) size;
  }

  /**
   * @param roundTripNanos the part of the latency that an idle node would have too
   * @param owed how many other reads the node still owes
   */
  void onAnswered(long latencyNanos, long roundTripNanos, int owed, long now) {
    if (latencyNanos <= SLOW_NANOS) {
      easing = Math.min(MAX_READS, easing + 1);
    } else if (isEasingIn()) {
      size = easing;
    }
    if (owed >= size * 3 / 4) {
      onBusy(now);
    }
    // Doubling right up to the limit would overshoot it twofold, again and again.
    double step = latencyNanos > SLOW_NANOS ? -0.5 : latencyNanos > SLOW_NANOS / 2 ? 0.125 : 1;
    size = Math.max(MIN_READS, Math.min(MAX_READS, size + step));
    // A node earns room only for about what it has shown that it can do.
    promptSize =
        latencyNanos - roundTripNanos > PROMPT_NANOS
            ? Math.max(1, promptSize - 0.5)
            : promptSize + (promptSize <= 2 * (owed + 1) ? 1 : 0);
  }

  void onBusy(long now) {
    wasBusy = true;
    busyAt = now;
  }

  boolean isBusy(long now) {
    return wasBusy && now - busyAt < BUSY_NANOS;
  }
}
