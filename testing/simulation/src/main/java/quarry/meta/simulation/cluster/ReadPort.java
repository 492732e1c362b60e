package quarry.meta.simulation.cluster;

import java.util.function.BiConsumer;
import java.util.function.Consumer;
import quarry.meta.consensus.check.ReadGate;
import quarry.meta.consensus.raft.Memberships;
import quarry.meta.consensus.raft.RaftStatus;
import quarry.meta.consensus.replica.Replica;
import quarry.meta.namespace.FormerBuckets;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.PlainReads;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.call.FairShare;
import quarry.meta.protocol.call.LocalCall;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.ChangeFeed;
import quarry.meta.requests.Loop;
import quarry.meta.requests.ReadAllowance;
import quarry.meta.requests.ReadScheduler;
import quarry.meta.requests.RequestCounters;
import quarry.meta.simulation.check.ServedRead;
import quarry.meta.simulation.world.Probe;

/** Hands a node's reads to the product's {@link ReadScheduler}, and each answer to the checkers. */
public final class ReadPort {
  /** Pages hold a few records, so that scans and feeds cross many boundaries. */
  private static final int SCAN_PAGE_BYTES = 100;

  private static final int CHANGE_PAGE_BYTES = 600;

  /** Low, so that a simulation's few reads are enough to be held back at a voter. */
  private static final int MIN_READS_PER_SECOND = 100;

  private final Cluster cluster;
  private final Node node;
  private final ChangeFeed changes;
  private final ReadScheduler scheduler;
  private final ReadAllowance allowance;
  private final FairShare slowShare;
  private int slowCallerPauses;
  private long heardAt;
  private boolean wasSoleVoter;

  ReadPort(Cluster cluster, Node node) {
    this.cluster = cluster;
    this.node = node;
    Replica replica = node.replica();
    ReadGate gate = replica.gate();
    Loop loop = new ProcessLoop(node.process());
    changes =
        new ChangeFeed(
            Cluster.ID,
            loop,
            Runnable::run,
            node.machine().clock(),
            node.log(),
            gate,
            Directory::getDefaultInstance,
            new FormerBuckets(() -> null),
            2,
            Limits.FRAME_BYTES);
    allowance = new ReadAllowance(MIN_READS_PER_SECOND, () -> true, loop.nanos());
    scheduler =
        new ReadScheduler(
            loop,
            gate,
            replica::requestCheck,
            SimReads.readers(cluster, node, changes, allowance),
            new RequestCounters());
    slowShare = new FairShare(() -> slowCallerPauses == 0);
  }

  /** Takes a read from a caller that then leaves its replies unread for a while. */
  public void submitAndLookAway(Request request, long nanos, Consumer<Reply> done) {
    node.process()
        .run(
            () -> {
              slowCallerPauses++;
              node.process().after(nanos, this::onSlowCallerBack);
              submit(new LocalCall(request, null, slowShare, done));
            });
  }

  /** The checkers see each answer before the call's last check, which must not have to save it. */
  void submit(Call call) {
    call.addFilter(checker(call));
    call.setRequest(withSmallPages(call.request()));
    scheduler.submit(call);
  }

  void onHeardFromPeer() {
    heardAt = cluster.world().now();
  }

  void wake() {
    scheduler.wake();
  }

  void poll() {
    allowance.observe(
        node.log().last().getIndex(),
        node.replica().gate().appliedIndex(),
        0,
        node.machine().clock().nanos());
    changes.poll();
  }

  private void onSlowCallerBack() {
    slowCallerPauses--;
    slowShare.resume();
  }

  private static Request withSmallPages(Request request) {
    Request.Builder small = request.toBuilder();
    switch (request.getOperationCase()) {
      case SCAN -> small.getScanBuilder().setMaxBytes(SCAN_PAGE_BYTES);
      case READ_CHANGES -> small.getReadChangesBuilder().setMaxBytes(CHANGE_PAGE_BYTES);
      default -> {}
    }
    return small.build();
  }

  private Call.ReplyFilter checker(Call call) {
    BiConsumer<Request, Reply> checker = checker();
    Request asked = call.batch() == null ? call.request() : null;
    return (part, reply) -> {
      PlainReads batch = part.batch();
      if (batch == null || reply.getError() != ErrorCode.OK) {
        checker.accept(asked == null ? part.request() : asked, reply);
        return reply;
      }
      if (batch.attached() > 1) {
        cluster.world().hit(Probe.READS_SHARED_A_BATCH, node.machine().id());
      }
      for (int read = 0; read < batch.count(); read++) {
        if (!batch.get(read).isDetached) {
          checker.accept(
              batch.request(read), reply.toBuilder().mergeFrom(batch.reply(read)).build());
        }
      }
      return reply;
    };
  }

  private BiConsumer<Request, Reply> checker() {
    String id = node.machine().id();
    long arrivedAt = cluster.world().now();
    long committed = cluster.checkers().history().lastIndex();
    return (request, reply) -> {
      if (reply.getError() == ErrorCode.UNAVAILABLE) {
        cluster.world().hit(Probe.READ_REFUSED, id);
      } else if (reply.getError() == ErrorCode.OK || reply.getIndex() != 0) {
        if (reply.getIndex() < committed) {
          cluster.world().hit(Probe.STALE_READ_SERVED, id);
        }
        // A pin's reply takes another turn of the core thread, before which it may be paused.
        long silence = request.hasOpenPin() ? 0 : silentNanos();
        cluster
            .checkers()
            .onServed(new ServedRead(id, request, reply, arrivedAt, committed, silence));
      }
    };
  }

  private long silentNanos() {
    RaftStatus status = node.raftStatus();
    wasSoleVoter |= status != null && Memberships.voters(status.membership()).size() == 1;
    return wasSoleVoter ? 0 : cluster.world().now() - heardAt;
  }
}
