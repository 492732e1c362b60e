package quarry.meta.namespace.write;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The rounds that have started and are undecided. They are decided in the order that they started,
 * except that ordinary rounds pass bulk ones, whose reads take long. Nothing passes an ordinary
 * round: deleting a bucket counts on knowing every write that can come before it.
 */
final class Rounds {
  private record Queued(Round round, long number) {}

  private final Deque<Queued> ordinary = new ArrayDeque<>();
  private final Deque<Queued> bulk = new ArrayDeque<>();
  private long started;

  void add(Round round) {
    (round.isBulk() ? bulk : ordinary).add(new Queued(round, started++));
  }

  boolean isEmpty() {
    return ordinary.isEmpty() && bulk.isEmpty();
  }

  /** Removes and returns a round that may be decided now, if there is one. */
  @Nullable Round takeReady() {
    Queued next = ordinary.peek();
    if (next != null && next.round.isFinished()) {
      return ordinary.remove().round;
    }
    Queued batch = bulk.peek();
    boolean isReady =
        batch != null && batch.round.isFinished() && (next == null || batch.number < next.number);
    return isReady ? bulk.remove().round : null;
  }

  /** Returns an index that every undecided round's reads reflect, and so will later rounds'. */
  long floorIndex(long appliedIndex) {
    return floorIndex(bulk, floorIndex(ordinary, appliedIndex));
  }

  /** Removes and returns any round, if there is one. */
  @Nullable Round takeAny() {
    Queued any = ordinary.isEmpty() ? bulk.poll() : ordinary.poll();
    return any == null ? null : any.round;
  }

  private static long floorIndex(Deque<Queued> lane, long most) {
    return lane.isEmpty() ? most : Math.min(most, lane.getFirst().round.floorIndex);
  }
}
