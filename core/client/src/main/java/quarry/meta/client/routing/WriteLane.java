package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Reply;

/**
 * One caller's ordinary writes, or its bulk ones, while they wait for the leader. They leave in
 * order for as long as all can be answered in time. Once the oldest cannot, it fails, and the
 * newest go first: in order, each would leave just too late. See journal/write-admission.md.
 */
final class WriteLane {
  static final String TOO_MANY = "writes are arriving faster than the leader can answer them";

  static final Reply NO_TIME_LEFT =
      Replies.overloaded("Too little time was left to send it; " + TOO_MANY);

  /** Threads make their calls in one order, and hand them over in another. */
  private static final long DISORDER_NANOS = MILLISECONDS.toNanos(20);

  final WriteWindow window;

  /** Writes that have their ids. Those that have none may be waiting for these to end. */
  private final ArrayDeque<Call> retries = new ArrayDeque<>();

  private final ArrayDeque<Call> fresh = new ArrayDeque<>();

  /** No fresh write has a later deadline. */
  private long latestDeadline;

  /** The latest deadline of a fresh write that is behind one with a later deadline, if any. */
  private long disorderedUntil;

  private boolean isDisordered;

  /** The deadline of the last write that waited until it was hopeless. */
  private long overloadedUntil;

  WriteLane(RandomGenerator random, long now) {
    this.window = new WriteWindow(random, now);
    this.overloadedUntil = now;
  }

  /** Whether a write must wait behind others. */
  boolean hasAnyBefore(Call call) {
    return !retries.isEmpty() || (!call.stamped && !fresh.isEmpty());
  }

  void add(Call call) {
    if (call.stamped) {
      retries.add(call);
      return;
    }
    if (fresh.isEmpty() || call.deadline - latestDeadline > 0) {
      latestDeadline = call.deadline;
    } else if (latestDeadline - call.deadline > DISORDER_NANOS
        && (!isDisordered || call.deadline - disorderedUntil > 0)) {
      isDisordered = true;
      disorderedUntil = call.deadline;
    }
    fresh.add(call);
  }

  int size() {
    return retries.size() + fresh.size();
  }

  /** Whether writes are in flight to a leader that is answering. */
  boolean isBusy(long now) {
    return !window.isIdle() && window.isAnswering(now);
  }

  /** Whether a write that has certainly not happened should end unsent, for want of time. */
  boolean isHopeless(Call call, long now) {
    return isBusy(now)
        && !call.mayHappen()
        && LeaderClock.usableNanos(call, now) < window.neededNanos(call);
  }

  /**
   * @param trySend returns false if the call must go on waiting
   */
  void drain(Predicate<Call> trySend, long now) {
    while (!retries.isEmpty() && trySend.test(retries.getFirst())) {
      retries.removeFirst();
    }
    // Ended at their deadlines instead, a pause of the process would leave them in doubt.
    while (!fresh.isEmpty() && isHopeless(fresh.getFirst(), now)) {
      Call oldest = fresh.removeFirst();
      overloadedUntil = oldest.done ? overloadedUntil : oldest.deadline;
      oldest.finish(NO_TIME_LEFT, "");
    }
    boolean isOverloaded = now - overloadedUntil < 0;
    while (retries.isEmpty()
        && !fresh.isEmpty()
        && trySend.test(isOverloaded ? fresh.getLast() : fresh.getFirst())) {
      if (isOverloaded) {
        fresh.removeLast();
      } else {
        fresh.removeFirst();
      }
    }
  }

  void moveTo(List<Call> removed, Predicate<Call> filter) {
    retries.removeIf(call -> filter.test(call) && removed.add(call));
    fresh.removeIf(call -> filter.test(call) && removed.add(call));
  }

  /** As {@link #moveTo} for the late calls, but seldom looks past the first that has time left. */
  void moveLateTo(List<Call> removed, Predicate<Call> isLate, long now) {
    if (isDisordered) {
      moveTo(removed, isLate);
      isDisordered = now - disorderedUntil < 0;
      return;
    }
    retries.removeIf(call -> isLate.test(call) && removed.add(call));
    while (!fresh.isEmpty() && isLate.test(fresh.getFirst())) {
      removed.add(fresh.removeFirst());
    }
  }
}
