package quarry.meta.faults.check;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Event.BucketCall.Action;
import quarry.meta.protocol.wire.ErrorCode;

/**
 * The calls on each short-lived bucket are linearizable, so none is deleted with a key in it, and
 * no key or complete mark outlives its bucket. They are so few that every order is tried, without
 * the log.
 */
final class OrderedBuckets extends Checker {
  private record State(boolean exists, boolean filled, boolean marked) {
    static final State MISSING = new State(false, false, false);
    static final State EMPTY = new State(true, false, false);
  }

  /** What a call answers, and what it leaves. */
  private record Effect(ErrorCode outcome, State after) {}

  /** A point of the search, with a bit for each call that has had its turn. */
  private record Position(State state, long done) {}

  private final Map<String, List<Event.BucketCall>> byBucket = new TreeMap<>();

  OrderedBuckets(Facts facts) {
    super("buckets", facts);
  }

  @Override
  boolean applies() {
    return facts.hasAny(Event.BucketCall.class);
  }

  @Override
  void see(Event event) {
    if (event instanceof Event.BucketCall call && call.call().outcome() != ErrorCode.UNAVAILABLE) {
      byBucket.computeIfAbsent(call.bucket(), _ -> new ArrayList<>()).add(call);
    }
  }

  @Override
  void finish() {
    for (List<Event.BucketCall> calls : byBucket.values()) {
      Position start = new Position(State.MISSING, 0);
      require(canGoOn(calls, start, new HashSet<>()), "no order explains %s", calls);
    }
  }

  private static boolean canGoOn(List<Event.BucketCall> calls, Position at, Set<Position> tried) {
    if (!tried.add(at)) {
      return false;
    }
    List<Integer> left =
        IntStream.range(0, calls.size()).filter(i -> (at.done & 1L << i) == 0).boxed().toList();
    // A call whose outcome is unknown may take effect at any later time, or never.
    long firstEndUs =
        left.stream()
            .map(i -> calls.get(i).call())
            .filter(call -> call.outcome() != ErrorCode.OUTCOME_UNKNOWN)
            .mapToLong(Call::endUs)
            .min()
            .orElse(Long.MAX_VALUE);
    for (int i : firstEndUs == Long.MAX_VALUE ? List.<Integer>of() : left) {
      Event.BucketCall next = calls.get(i);
      Effect effect = effect(next.action(), at.state);
      if (next.call().startUs() <= firstEndUs
          && fits(next, effect)
          && canGoOn(calls, new Position(effect.after, at.done | 1L << i), tried)) {
        return true;
      }
    }
    return firstEndUs == Long.MAX_VALUE;
  }

  private static boolean fits(Event.BucketCall call, Effect effect) {
    ErrorCode outcome = call.call().outcome();
    boolean shows =
        (call.action() == Action.LIST || call.action() == Action.READ_IF_MARKED)
            && effect.outcome == ErrorCode.OK
            && effect.after.filled;
    return outcome == ErrorCode.OUTCOME_UNKNOWN
        || (outcome == effect.outcome && call.listed() == shows);
  }

  private static Effect effect(Action action, State state) {
    if (action == Action.READ_IF_MARKED && !state.marked) {
      return new Effect(ErrorCode.PRECONDITION_FAILED, state);
    } else if (!state.exists) {
      return action == Action.CREATE
          ? new Effect(ErrorCode.OK, State.EMPTY)
          : new Effect(ErrorCode.NO_SUCH_BUCKET, state);
    }
    return switch (action) {
      case CREATE -> new Effect(ErrorCode.BUCKET_ALREADY_EXISTS, state);
      case DELETE ->
          !state.filled
              ? new Effect(ErrorCode.OK, State.MISSING)
              : new Effect(ErrorCode.BUCKET_NOT_EMPTY, state);
      case PUT, REMOVE ->
          new Effect(ErrorCode.OK, new State(true, action == Action.PUT, state.marked));
      case MARK, UNMARK ->
          new Effect(ErrorCode.OK, new State(true, state.filled, action == Action.MARK));
      case LIST, READ_IF_MARKED -> new Effect(ErrorCode.OK, state);
    };
  }
}
