package quarry.meta.client.routing;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import quarry.meta.protocol.Limits;

/**
 * A client's {@link WriteLane}s, which match the leader's lines. Only a node's own client, which
 * forwards JSON and S3 writes, has more than one caller.
 */
final class WriteLanes {
  private final RandomGenerator random;

  // By the caller's key id.
  private final Map<String, WriteLane> ordinary = new HashMap<>();
  private final Map<String, WriteLane> bulk = new HashMap<>();

  /** They take turns at being first, since they share the connection and the session. */
  private final ArrayDeque<WriteLane> turns = new ArrayDeque<>();

  WriteLanes(RandomGenerator random) {
    this.random = random;
  }

  /** Whether it is a write of this client's session. The few others need no lane. */
  static boolean takes(Call call) {
    return call.stamped || WriteSession.needsId(call);
  }

  WriteLane of(Call call, long now) {
    Map<String, WriteLane> lanes = call.keys >= Limits.BULK_KEYS ? bulk : ordinary;
    WriteLane lane = lanes.get(call.request.getCallerKeyId());
    if (lane == null) {
      lane = new WriteLane(random, now);
      lanes.put(call.request.getCallerKeyId(), lane);
      turns.add(lane);
    }
    return lane;
  }

  /** See {@link WriteLane#drain}. */
  void drain(Predicate<Call> trySend, long now) {
    if (turns.size() > 1) {
      turns.add(turns.removeFirst());
    }
    for (WriteLane lane : turns) {
      lane.drain(trySend, now);
    }
  }

  int size() {
    int size = 0;
    for (WriteLane lane : turns) {
      size += lane.size();
    }
    return size;
  }

  /** Whether writes wait for anything but their turn at a leader that is answering. */
  boolean isAnyStalled(long now) {
    for (WriteLane lane : turns) {
      if (lane.size() > 0 && !lane.isBusy(now)) {
        return true;
      }
    }
    return false;
  }

  void moveTo(List<Call> removed, Predicate<Call> filter) {
    turns.forEach(lane -> lane.moveTo(removed, filter));
  }

  /** Also forgets the lanes that are out of use, since a node's callers come and go. */
  void moveLateTo(List<Call> removed, Predicate<Call> isLate, long now) {
    turns.forEach(lane -> lane.moveLateTo(removed, isLate, now));
    Predicate<WriteLane> isUnused =
        lane -> lane.size() == 0 && lane.window.isIdle() && !lane.window.isAnswering(now);
    if (turns.removeIf(isUnused)) {
      ordinary.values().removeIf(isUnused);
      bulk.values().removeIf(isUnused);
    }
  }
}
