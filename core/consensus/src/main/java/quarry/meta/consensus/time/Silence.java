package quarry.meta.consensus.time;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import quarry.meta.consensus.Clock;
import quarry.meta.consensus.wire.PeerMessage;

/**
 * Notices that no voter was heard for a second, by either of this machine's clocks. The processes
 * may have been paused, or those clocks may have leapt, and only new readings can tell which. Acks
 * wait in sockets, so one is new only if it follows the answer to a new ping. For one thread at a
 * time.
 */
final class Silence {
  private static final long SHORTEST_MILLIS = 1000;
  private static final long SHORTEST_NANOS = MILLISECONDS.toNanos(SHORTEST_MILLIS);

  /** How long to wait for voters beyond a majority. Two clocks cannot outvote each other. */
  private static final long GATHERING_NANOS = SHORTEST_NANOS;

  /** Lost pings must not stop the writes. */
  private static final long PATIENCE_NANOS = 2 * GATHERING_NANOS;

  private final Clock clock;
  private final Map<String, Long> ackedAt = new HashMap<>();
  private final Set<String> ponged = new HashSet<>();
  private final Set<String> renewed = new HashSet<>();
  private long heardAt;
  private long heardMillis;
  private long endedAt;
  private long lengthNanos;
  private boolean isGathering;

  Silence(Clock clock) {
    this.clock = clock;
    this.heardAt = clock.nanos();
    this.heardMillis = clock.wallMillis();
  }

  /** Whether the readings of the other clocks may be from before a silence. */
  boolean hidesTime() {
    return isGathering || lastsUntil(clock.nanos(), clock.wallMillis());
  }

  /** When the first voter was heard after the last one. */
  long endedAt() {
    return endedAt;
  }

  /** How long it was by the monotonic clock. */
  long lengthMillis() {
    return NANOSECONDS.toMillis(lengthNanos);
  }

  /** Takes another voter's message, and returns whether it has just made the time known again. */
  boolean hear(String from, PeerMessage message, int voters) {
    long now = clock.nanos();
    long wall = clock.wallMillis();
    if (lastsUntil(now, wall)) {
      ackedAt.values().removeIf(at -> heardAt - at > SHORTEST_NANOS);
      ponged.clear();
      renewed.clear();
      endedAt = now;
      lengthNanos = now - heardAt + (isGathering ? lengthNanos : 0);
      isGathering = true;
    }
    heardAt = now;
    heardMillis = wall;
    boolean isAck = message.getRaft().hasAck();
    if (isAck) {
      ackedAt.put(from, now);
    }
    if (!isGathering) {
      return false;
    }
    if (message.hasPong() && message.getPong().getPingNanos() - endedAt >= 0) {
      ponged.add(from);
    } else if (isAck && ponged.contains(from)) {
      renewed.add(from);
    }
    boolean isMajority = 2 * (renewed.size() + 1) > voters;
    isGathering =
        isMajority
            ? now - endedAt < GATHERING_NANOS && !renewed.containsAll(ackedAt.keySet())
            : now - endedAt < PATIENCE_NANOS;
    return !isGathering;
  }

  private boolean lastsUntil(long nanos, long wallMillis) {
    return nanos - heardAt > SHORTEST_NANOS || wallMillis - heardMillis > SHORTEST_MILLIS;
  }
}
