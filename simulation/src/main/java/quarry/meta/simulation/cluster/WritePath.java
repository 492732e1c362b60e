package quarry.meta.simulation.cluster;

import com.google.protobuf.ByteString;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.WritePipeline;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.write.PipelineHost;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.simulation.world.Probe;
import quarry.meta.simulation.world.Violation;
import quarry.meta.simulation.world.WorkQueue;
import quarry.meta.simulation.world.World;

/** Hosts the write pipeline as if on its own thread: every hand-over takes time, in order. */
final class WritePath implements PipelineHost {
  private final Cluster cluster;
  private final Node node;
  private final WorkQueue toCore;
  private final WorkQueue toPipeline;
  private final long readNanos;
  private @Nullable WritePipeline pipeline;
  private long readsStalledUntil;
  private int unfinishedReads;

  WritePath(Cluster cluster, Node node) {
    this.cluster = cluster;
    this.node = node;
    World world = cluster.world();
    long hopNanos = world.dice().scale(5 * World.MICROS, World.MILLIS);
    toCore = new WorkQueue(world, node.process(), () -> world.dice().around(hopNanos));
    toPipeline = new WorkQueue(world, node.process(), () -> world.dice().around(hopNanos));
    readNanos = world.dice().scale(20 * World.MICROS, 60 * World.MILLIS);
  }

  boolean isLeading() {
    return pipeline != null;
  }

  void stallReads(long nanos) {
    readsStalledUntil = cluster.world().now() + nanos;
  }

  void lead(long epoch) {
    node.voter().watchWrites(() -> unfinishedReads > 0);
    toPipeline.submit(
        () -> {
          pipeline = new WritePipeline(node.namespace(), this, cluster.setup().writeLimits());
          pipeline.lead(epoch);
        });
  }

  void stepDown() {
    toPipeline.submit(
        () -> {
          Objects.requireNonNull(pipeline).stepDown();
          pipeline = null;
        });
  }

  void submit(Request request, Consumer<Reply> done) {
    if (pipeline == null) {
      done.accept(
          Reply.newBuilder()
              .setError(ErrorCode.NOT_LEADER)
              .setBody(node.leaderAddress().toByteString())
              .build());
      return;
    }
    long committedBefore = cluster.checkers().history().lastIndex();
    pipeline.submit(
        request,
        reply -> {
          if (reply.getIndex() > 0 && reply.getIndex() <= committedBefore) {
            cluster.world().hit(Probe.RETRY_ANSWERED_FROM_EARLIER_ATTEMPT, node.machine().id());
          }
          done.accept(reply);
        });
  }

  void poll() {
    if (pipeline != null) {
      pipeline.poll();
    }
  }

  @Override
  public void runRead(Runnable task) {
    World world = cluster.world();
    long stall = Math.max(0, readsStalledUntil - world.now());
    unfinishedReads++;
    node.process()
        .after(
            stall + world.dice().scale(10 * World.MICROS, readNanos),
            () -> {
              unfinishedReads--;
              task.run();
            });
  }

  /** Slow, so that what a read saw may be old by the time it is used. */
  @Override
  public void runOnPipeline(Runnable task) {
    runRead(task);
  }

  @Override
  public void propose(long epoch, Payload decided, LongConsumer onCommitted) {
    ByteString payload = decided.encode();
    toCore.submit(
        () ->
            node.voter()
                .propose(
                    epoch,
                    payload,
                    index -> {
                      reportCommitted(index, payload);
                      toPipeline.submit(() -> onCommitted.accept(index));
                    }));
  }

  @Override
  public int formatLevel() {
    return node.replica().formatLevel();
  }

  @Override
  public long wallMillis() {
    return node.machine().clock().wallMillis();
  }

  @Override
  public long nanoTime() {
    return node.machine().clock().nanos();
  }

  /** The acknowledgement may come before the entry is applied anywhere. */
  private void reportCommitted(long index, ByteString payload) {
    cluster.world().hit(Probe.WRITE_COMMITTED, node.machine().id());
    node.reportCommitted(index);
    node.onCommitted(node.log().entry(index));
    Violation.unless(
        node.log().entry(index).getPayload().equals(payload),
        "P1 durable writes",
        () -> "another proposal than the one acknowledged is at index " + index);
  }
}
