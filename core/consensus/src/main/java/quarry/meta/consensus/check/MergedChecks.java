package quarry.meta.consensus.check;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.CheckAnswer;
import quarry.meta.consensus.wire.CheckMessage;
import quarry.meta.consensus.wire.Position;

/** The checks of a node's children, each waiting for a check of the node's own. */
final class MergedChecks {
  /** Children's pacing keeps far fewer in flight. The oldest go first, as newer ones cover them. */
  private static final int MAX_WAITING = 1024;

  private record Waiting(Peer child, CheckMessage request, long ticket) {}

  private record Answer(Waiting waiting, Position commit) {}

  private final Deque<Waiting> waiting = new ArrayDeque<>();
  private final Map<String, Answer> unsent = new LinkedHashMap<>();

  /** The ticket is the first check that had not started when the request arrived. */
  void add(Peer child, CheckMessage request, long ticket) {
    if (waiting.size() == MAX_WAITING) {
      waiting.removeFirst();
    }
    waiting.addLast(new Waiting(child, request, ticket));
  }

  void onAnswered(long checkId, Position commit) {
    while (!waiting.isEmpty() && waiting.getFirst().ticket() <= checkId) {
      Waiting covered = waiting.removeFirst();
      unsent.put(covered.child().id(), new Answer(covered, commit));
    }
  }

  void forEachUnsent(ObjLongConsumer<Peer> action) {
    for (Answer answer : unsent.values()) {
      action.accept(answer.waiting().child(), answer.commit().getIndex());
    }
  }

  /** Sends each child one answer, to the last of its checks that is covered. */
  void flush(BiConsumer<Peer, CheckMessage> send) {
    for (Answer answer : unsent.values()) {
      CheckAnswer.Builder body = CheckAnswer.newBuilder().setCommit(answer.commit());
      Waiting covered = answer.waiting();
      send.accept(covered.child(), covered.request().toBuilder().setAnswer(body).build());
    }
    unsent.clear();
  }
}
