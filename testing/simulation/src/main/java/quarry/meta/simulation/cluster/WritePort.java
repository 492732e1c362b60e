package quarry.meta.simulation.cluster;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import quarry.meta.consensus.latency.OldRecordWaits;
import quarry.meta.consensus.time.VoterClocks;
import quarry.meta.consensus.wire.NodeInfo;
import quarry.meta.namespace.write.DisplacedRecords;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.Leadership;
import quarry.meta.requests.WritePath;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.Violation;
import quarry.meta.simulation.world.WorkQueue;
import quarry.meta.simulation.world.World;

/** Stands in for the threads of a node's {@link WritePath}: every hand-over takes time. */
final class WritePort implements WritePath.Threads, Leadership {
  private final Cluster cluster;
  private final World world;
  private final Node node;
  private final WorkQueue decider;
  private final WorkQueue encoder;
  private final WorkQueue core;
  private final WritePath path;
  private final OldRecordWaits reads = new OldRecordWaits();
  private final long readNanos;
  private long readsStalledUntil;
  private long nextReadStallNanos;
  private boolean isReading;
  private long pollAt = Long.MAX_VALUE;

  WritePort(Cluster cluster, Node node) {
    this.cluster = cluster;
    this.world = cluster.world();
    this.node = node;
    long hopNanos = world.dice().scale(5 * World.MICROS, World.MILLIS);
    decider = new WorkQueue(world, node.process(), () -> world.dice().around(hopNanos));
    encoder = new WorkQueue(world, node.process(), () -> world.dice().around(hopNanos / 2));
    core = new WorkQueue(world, node.process(), () -> world.dice().around(hopNanos / 2));
    readNanos = world.dice().scale(20 * World.MICROS, 60 * World.MILLIS);
    path =
        new WritePath(
            node::namespace,
            node.log(),
            this,
            node.machine().clock(),
            cluster.setup().writeLimits());
  }

  boolean isLeading() {
    return path.isLeading();
  }

  void stallReads(long nanos) {
    readsStalledUntil = world.now() + nanos;
  }

  void stallNextRead(long nanos) {
    nextReadStallNanos = nanos;
  }

  void lead(long epoch) {
    node.voter().watchWrites(path::isBusy, reads);
    path.lead(epoch, this);
  }

  void stepDown() {
    path.stepDown();
  }

  WritePath path() {
    return path;
  }

  void submit(Request request, Consumer<Reply> done) {
    long committedBefore = cluster.checkers().history().lastIndex();
    path.write(
        request,
        reply -> {
          if (reply.getIndex() > 0 && reply.getIndex() <= committedBefore) {
            world.hit(Probe.RETRY_ANSWERED_FROM_EARLIER_ATTEMPT, node.machine().id());
            if (request.getWrite().getReturnPrevious()
                && reply.getError() == ErrorCode.OK
                && !DisplacedRecords.isGone(reply)) {
              world.hit(Probe.PREVIOUS_FOUND_IN_LOG, node.machine().id());
            }
          } else if (reply.getCause() == Cause.TOO_LATE
              && request.getDecideBy().getClock() == reply.getLeaderTime().getClock()) {
            world.hit(Probe.LATE_WRITE_REFUSED, node.machine().id());
          }
          done.accept(
              reply.getError() == ErrorCode.NOT_LEADER
                  ? reply.toBuilder().setBody(node.leaderAddress().toByteString()).build()
                  : reply);
        });
  }

  /** As in a node, the path is polled only after its own tasks and at its own deadline. */
  long poll() {
    if (node.machine().clock().nanos() >= pollAt) {
      pollAt = path.poll();
    }
    return pollAt;
  }

  /** A read's result is slow to arrive, so that what it saw may be old by the time it is used. */
  @Override
  public void decide(Runnable task) {
    Runnable polled =
        () -> {
          task.run();
          pollAt = Long.MIN_VALUE;
        };
    if (isReading) {
      node.process().after(readDelay(), polled);
    } else {
      decider.submit(polled);
    }
  }

  @Override
  public void read(Runnable task) {
    read(reads.ordinary(), task);
  }

  @Override
  public void readBulk(Runnable task) {
    read(reads.bulk(), task);
  }

  private void read(OldRecordWaits.Pool pool, Runnable task) {
    long read = pool.begin();
    long stallNanos = Math.max(nextReadStallNanos, readsStalledUntil - world.now());
    nextReadStallNanos = 0;
    node.process()
        .after(
            stallNanos + readDelay(),
            () -> {
              isReading = true;
              task.run();
              isReading = false;
              pool.end(read);
            });
  }

  @Override
  public void encode(Runnable task) {
    encoder.submit(task);
  }

  @Override
  public void core(Runnable task) {
    core.submit(task);
  }

  @Override
  public void propose(long epoch, ByteString payload, LongConsumer onCommitted) {
    node.voter()
        .propose(
            epoch,
            payload,
            index -> {
              reportCommitted(index, payload);
              onCommitted.accept(index);
            });
  }

  @Override
  public long historyId() {
    return node.voter().gate().historyId();
  }

  @Override
  public int formatLevel() {
    return node.voter().formatLevel();
  }

  @Override
  public VoterClocks clocks() {
    return node.voter().clocks();
  }

  @Override
  public List<NodeInfo> directory() {
    return node.voter().directory();
  }

  private long readDelay() {
    return world.dice().scale(10 * World.MICROS, readNanos);
  }

  /** The acknowledgement may come before the entry is applied anywhere. */
  private void reportCommitted(long index, ByteString payload) {
    world.hit(Probe.WRITE_COMMITTED, node.machine().id());
    node.reportCommitted(index);
    node.onCommitted(node.log().entry(index));
    Violation.unless(
        node.log().entry(index).getPayload().equals(payload),
        "P1 durable writes",
        () -> "another proposal than the one acknowledged is at index " + index);
  }
}
