package quarry.meta.consensus.relay;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Lets only so many of a node's feeds carry a heavy entry at once, since each has its own copy from
 * the disk to the socket. The others wait in line.
 *
 * @param <F> a feed
 */
final class HeavyFeeds<F> {
  /**
   * A child that is behind with applying holds back its acknowledgement, and must not hold up its
   * siblings. One that has not emptied its socket by now has been dropped.
   */
  static final long TURN_NANOS = RelayLimits.CHILD_EXPIRY_NANOS;

  private static final long WAITING = Long.MAX_VALUE;

  private final int places;

  /** The longest wait first, each with the end of its turn. */
  private final Map<F, Long> line = new LinkedHashMap<>();

  private boolean isDigesting;

  HeavyFeeds(int places) {
    this.places = places;
  }

  /**
   * Ends the turns that are over.
   *
   * @param digesting whether the node's own applying of a heavy entry takes a place in the heap
   */
  void poll(long now, boolean digesting, Predicate<F> stillWaits, Predicate<F> stillCarries) {
    isDigesting = digesting;
    if (!line.isEmpty()) {
      line.entrySet()
          .removeIf(
              turn ->
                  turn.getValue() == WAITING
                      ? !stillWaits.test(turn.getKey())
                      : turn.getValue() <= now || !stillCarries.test(turn.getKey()));
    }
  }

  /** Returns whether the feed may send one heavy entry now. If not, it is in line. */
  boolean tryTake(F feed, boolean fromDisk, long now) {
    line.putIfAbsent(feed, WAITING);
    long ahead = line.keySet().stream().takeWhile(other -> !other.equals(feed)).count();
    int free = places - (fromDisk && isDigesting ? 1 : 0);
    return ahead < free && line.replace(feed, WAITING, now + TURN_NANOS);
  }

  /** When a turn ends for which another may be waiting. */
  long deadline() {
    return line.isEmpty() ? WAITING : line.values().stream().min(Long::compare).orElseThrow();
  }
}
