package quarry.meta.simulation.cluster;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import quarry.meta.consensus.check.ReadGate;
import quarry.meta.consensus.raft.RaftStatus;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.namespace.Changes;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.simulation.check.ServedRead;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.World;

/** Takes a node's reads through the gate, and shows each answer to the checkers. */
final class ReadPath {
  private static final Reply REFUSAL = Replies.unavailable("the gate refused");

  /** Pages hold a few records, so that scans and feeds cross many boundaries. */
  private static final int PAGE_BYTES = 100;

  private record Read(
      Request request,
      Consumer<Reply> done,
      long ticket,
      long arrivedAt,
      long committedAtArrival) {}

  private record ChangePoll(long afterIndex, Consumer<Reply> done, long deadline) {}

  private final Cluster cluster;
  private final Node node;
  private final ReadGate gate;
  private final Queue<Read> parked = new ArrayDeque<>();
  private final List<ChangePoll> changePolls = new ArrayList<>();
  private long heardAt;
  private boolean wasSoleVoter;

  ReadPath(Cluster cluster, Node node) {
    this.cluster = cluster;
    this.node = node;
    this.gate = node.replica().gate();
  }

  void onHeardFromPeer() {
    heardAt = cluster.world().now();
  }

  void submit(Request request, Consumer<Reply> done) {
    long bound =
        request.hasMaxStalenessMs()
            ? request.getMaxStalenessMs() * World.MILLIS
            : ReadGate.LINEARIZABLE;
    long ticket = gate.ticketFor(bound, request.getMinIndex());
    long committed = cluster.checkers().history().lastIndex();
    Read read = new Read(request, done, ticket, cluster.world().now(), committed);
    if (!settle(read)) {
      parked.add(read);
      if (gate.isFirstToWait(ticket)) {
        node.replica().requestCheck();
      }
    }
  }

  void release() {
    while (!parked.isEmpty() && settle(parked.element())) {
      parked.remove();
    }
  }

  /** Answers the readers of changes that have news or have waited long enough. */
  long pollChanges() {
    if (changePolls.isEmpty()) {
      return Long.MAX_VALUE;
    }
    changePolls.removeIf(this::answer);
    return changePolls.isEmpty() ? Long.MAX_VALUE : changePolls.getFirst().deadline();
  }

  private boolean settle(Read read) {
    ReadGate.Verdict verdict = gate.judge(read.ticket(), read.request().getMinIndex());
    if (verdict == ReadGate.Verdict.REFUSE) {
      cluster.world().hit(Probe.READ_REFUSED, node.machine().id());
      read.done().accept(REFUSAL);
    } else if (verdict == ReadGate.Verdict.SERVE) {
      serve(read);
    }
    return verdict != ReadGate.Verdict.WAIT;
  }

  private void serve(Read read) {
    Request request = read.request();
    if (request.hasReadChanges()) {
      ReadChanges asked = request.getReadChanges();
      long deadline = node.machine().clock().nanos() + asked.getWaitMs() * World.MILLIS;
      changePolls.add(new ChangePoll(asked.getAfterIndex(), read.done(), deadline));
      return;
    }
    if (request.hasScan()) {
      request =
          request.toBuilder()
              .setScan(request.getScan().toBuilder().setMaxBytes(PAGE_BYTES))
              .build();
    }
    Reply cached = node.namespace().readCached(request);
    Reply reply = cached != null ? cached : node.namespace().read(request);
    if (request.hasStat() || request.hasListObjects()) {
      check(read, reply);
    }
    read.done().accept(reply);
  }

  private void check(Read read, Reply reply) {
    String id = node.machine().id();
    if (reply.getIndex() < read.committedAtArrival()) {
      cluster.world().hit(Probe.STALE_READ_SERVED, id);
    }
    RaftStatus status = node.raftStatus();
    wasSoleVoter |=
        status != null
            && status.membership().getMembersList().stream().filter(m -> !m.getJoining()).count()
                == 1;
    long silence = wasSoleVoter ? 0 : cluster.world().now() - heardAt;
    cluster
        .checkers()
        .onServed(
            new ServedRead(
                id, read.request(), reply, read.arrivedAt(), read.committedAtArrival(), silence));
  }

  private boolean answer(ChangePoll poll) {
    long applied = gate.appliedIndex();
    long last = Math.min(Math.min(applied, node.log().last().getIndex()), poll.afterIndex() + 5);
    if (poll.afterIndex() >= applied && node.machine().clock().nanos() < poll.deadline()) {
      return false;
    }
    if (poll.afterIndex() < node.log().base().getIndex()) {
      poll.done().accept(Replies.error(ErrorCode.CURSOR_COMPACTED, ""));
      return true;
    }
    ChangePage.Builder page =
        ChangePage.newBuilder().setLastIndex(Math.max(last, poll.afterIndex()));
    for (long index = poll.afterIndex() + 1; index <= last; index++) {
      Entry entry = node.log().entry(index);
      if (entry.getKind() == Entry.Kind.DATA) {
        page.addEntries(Changes.decode(index, entry.getPayload()));
      }
    }
    poll.done().accept(Replies.ok(applied, page.build()));
    return true;
  }
}
