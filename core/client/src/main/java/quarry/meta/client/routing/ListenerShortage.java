package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;

/**
 * Tells listeners that lack room because half of them are away or cold from listeners that are
 * simply overloaded. See journal/listener-outage.md.
 */
final class ListenerShortage {
  private static final long COUNT_GAP_NANOS = MILLISECONDS.toNanos(100);

  /** A shorter absence is a pause, which leaves no node cold. */
  private static final long MIN_ABSENCE_NANOS = SECONDS.toNanos(1);

  /** About how long a restarted listener takes to fill its cache and compile its code. */
  private static final long WARM_UP_NANOS = SECONDS.toNanos(30);

  /** Listeners that are restarted together become ready within about this time of each other. */
  private static final long RETURN_GAP_NANOS = SECONDS.toNanos(10);

  /** Listeners that stay away for this long are taken to have been retired. */
  private static final long RETIRED_NANOS = MINUTES.toNanos(10);

  private long countedAt;
  private int usual;
  private long usualAt;
  private int present;
  private boolean isHalfAway;
  private long halfAwaySince;
  private long shortUntil;
  private long returningUntil;

  ListenerShortage(long now) {
    countedAt = now - COUNT_GAP_NANOS;
    shortUntil = now;
    returningUntil = now;
  }

  /** Takes the listeners that the client reads from, once it has had a directory. */
  void count(List<Remote> listeners, long now) {
    if (now - countedAt < COUNT_GAP_NANOS) {
      return;
    }
    countedAt = now;
    if (listeners.size() >= usual || now - usualAt > RETIRED_NANOS) {
      usual = listeners.size();
      usualAt = now;
    }
    int before = present;
    present = (int) listeners.stream().filter(node -> !node.isAway(now)).count();
    halfAwaySince = isHalfAway ? halfAwaySince : now;
    isHalfAway = 2 * present <= usual;
    if (isHalfAway && now - halfAwaySince >= MIN_ABSENCE_NANOS) {
      shortUntil = now + WARM_UP_NANOS;
    }
    if (present > before && isShort(now)) {
      returningUntil = now + RETURN_GAP_NANOS;
    }
  }

  /** Whether at least half of the listeners are away, or have only lately come back. */
  boolean isShort(long now) {
    return now - shortUntil < 0;
  }

  /** Whether the listeners will soon answer more than they do now. */
  boolean areReturning(long now) {
    return now - returningUntil < 0;
  }
}
