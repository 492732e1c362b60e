package quarry.meta.consensus.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Decides when a listener with several cores checks at a fixed interval, the tick. Its core thread
 * then wakes twice a tick, and not for every read, reply and entry. That adds up to half a tick to
 * the median read, so a lightly loaded machine has none. See journal/tick.md.
 */
final class Tick {
  /** Each is left at a load further below its start than it saves, so that it does not flap. */
  private enum Step {
    NONE(0, 0, 0),
    /** Starts while there is still room for the load to double, since a burst gives no warning. */
    SHORT(1, 0.35, 0.22),
    /** Saves a fifteenth of a core more, which only long queues make worth the wait. */
    LONG(2, 0.95, 0.8);

    final long nanos;
    final double startsAbove;
    final double lastsAbove;

    Step(int millis, double startsAbove, double lastsAbove) {
      this.nanos = MILLISECONDS.toNanos(millis);
      this.startsAbove = startsAbove;
      this.lastsAbove = lastsAbove;
    }
  }

  private Step step = Step.NONE;

  /** Takes the share of the last second for which this machine was busy. */
  void onLoad(double load) {
    Step highest = Step.NONE;
    for (Step each : Step.values()) {
      if (load > (each.nanos <= step.nanos ? each.lastsAbove : each.startsAbove)) {
        highest = each;
      }
    }
    step = highest;
  }

  /** Zero while the machine has time to spare. */
  long nanos() {
    return step.nanos;
  }

  /** Whether the packets saved by asking a parent are worth the added round trip to it. */
  boolean prefersParentAt(long roundTripNanos) {
    return step != Step.NONE && roundTripNanos < step.nanos / 2;
  }
}
