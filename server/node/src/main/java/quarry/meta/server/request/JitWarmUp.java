package quarry.meta.server.request;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.namespace.Namespace;
import quarry.meta.namespace.WritePipeline;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.write.PipelineHost;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Validation;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.OpenSession;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteId;
import quarry.meta.protocol.wire.WriteResult;
import quarry.meta.requests.WritePath;
import quarry.meta.server.state.CurrentNamespace;

/**
 * Has a follower of a busy cluster decide made-up writes, and throws their effects away. The JVM
 * has then compiled the leader's code before it is needed, rather than during a failover.
 *
 * <p>Deciding only reads the namespace, and nothing here can reach the log. Runs once, on a thread
 * of its own.
 */
public final class JitWarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(JitWarmUp.class);

  /** With fewer entries a second than this, even interpreted code keeps up. */
  private static final int BUSY_ENTRIES_PER_SECOND = 200;

  /** Enough writes in all for the optimising compiler, spread over some 15 s. */
  private static final int ENTRIES = 1500;

  private static final int OBJECTS_PER_ENTRY = 8;
  private static final long PAUSE_MS = 10;

  private final CountDownLatch closed = new CountDownLatch(1);

  public JitWarmUp(CurrentNamespace state, WritePath writes) {
    Thread.ofPlatform().name("jit-warm-up").daemon().start(() -> run(state, writes));
  }

  private void run(CurrentNamespace state, WritePath writes) {
    try {
      if (awaitTraffic(state)) {
        Stage stage = new Stage(state.namespace());
        for (int i = 0; i < ENTRIES && !writes.isLeading() && pause(PAUSE_MS); i++) {
          stage.playEntry();
        }
        if (!writes.isLeading()) {
          state.namespace().emptyCache();
        }
        LOG.info("Has decided {} made-up writes to warm up the JIT compiler", stage.sequence);
      }
    } catch (InterruptedException | InvalidProtocolBufferException | RuntimeException e) {
      // Only speed depends on this, and every follower would meet the same fault at once.
      LOG.warn("Stopped warming up the JIT compiler", e);
    }
  }

  /** A checkpoint also moves the index, so it takes two busy seconds running. */
  private boolean awaitTraffic(CurrentNamespace state) throws InterruptedException {
    for (int busySeconds = 0; busySeconds < 2; ) {
      long before = state.appliedIndex();
      if (!pause(1000)) {
        return false;
      }
      busySeconds = state.appliedIndex() - before >= BUSY_ENTRIES_PER_SECOND ? busySeconds + 1 : 0;
    }
    return true;
  }

  /** Returns false once closed. */
  private boolean pause(long ms) throws InterruptedException {
    return !closed.await(ms, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    closed.countDown();
  }

  /** A pipeline whose proposals go nowhere, and count at once as committed and applied. */
  static final class Stage implements PipelineHost {
    private static final String BUCKET = "jit-warm-up";

    private final Namespace namespace;
    private final WritePipeline pipeline;
    private final List<Reply> replies = new ArrayList<>();
    private final long session;
    private long sequence;

    Stage(Namespace namespace) throws InvalidProtocolBufferException {
      this.namespace = namespace;
      this.pipeline = new WritePipeline(namespace, this, WriteLimits.DEFAULT);
      pipeline.lead(1);
      Write.Builder open = Write.newBuilder().setOpenSession(OpenSession.getDefaultInstance());
      pipeline.submit(Request.newBuilder().setWrite(open).build(), replies::add);
      pipeline.poll();
      this.session = WriteResult.parseFrom(replies.getFirst().getBody()).getSession();
    }

    /** Decides the common kinds of write, each on what the one before it left. */
    List<Reply> playEntry() throws InvalidProtocolBufferException {
      replies.clear();
      long settledBelow = sequence + 1;
      submit(Write.newBuilder().setCreateBucket(CreateBucket.getDefaultInstance()), settledBelow);
      for (int i = 0; i < OBJECTS_PER_ENTRY; i++) {
        for (Write.Builder write : lifeOfObject("made/up/" + sequence)) {
          submit(write, settledBelow);
        }
      }
      pipeline.poll();
      return replies;
    }

    private static List<Write.Builder> lifeOfObject(String name) {
      ByteString key = ByteString.copyFromUtf8(name);
      ByteString renamed = ByteString.copyFromUtf8(name + ".renamed");
      String etag = "%032x".formatted(name.hashCode());
      ObjectRecord record =
          ObjectRecord.newBuilder().setKey(key).setSize(1).setEtag(etag).setLocation(key).build();
      Put put = Put.newBuilder().setRecord(record).build();
      return List.of(
          Write.newBuilder().setPut(put.toBuilder().setIfAbsent(true)),
          Write.newBuilder().setPut(put),
          Write.newBuilder().setPut(put.toBuilder().setIfMatch(etag)),
          Write.newBuilder().setRename(Rename.newBuilder().setKey(key).setTo(renamed)),
          Write.newBuilder().setDelete(Delete.newBuilder().setKey(renamed)));
    }

    private void submit(Write.Builder write, long settledBelow)
        throws InvalidProtocolBufferException {
      WriteId.Builder id =
          WriteId.newBuilder()
              .setSession(session)
              .setSequence(++sequence)
              .setSettledBelow(settledBelow);
      Request sent = Request.newBuilder().setWrite(write.setBucket(BUCKET)).setWriteId(id).build();
      Request received = Request.parseFrom(sent.toByteArray());
      Reply invalid = Validation.check(received);
      if (invalid != null) {
        throw new IllegalStateException("a made-up write is invalid: " + invalid.getMessage());
      }
      pipeline.submit(received, replies::add);
    }

    @Override
    public void runBulkRead(Runnable task) {
      runRead(task);
    }

    @Override
    public void runRead(Runnable task) {
      task.run();
    }

    @Override
    public void runOnPipeline(Runnable task) {
      task.run();
    }

    @Override
    public void propose(long epoch, Payload payload, LongConsumer onCommitted) {
      payload.encode();
      onCommitted.accept(namespace.appliedIndex());
    }

    @Override
    public int formatLevel() {
      return FormatLevel.NEWEST;
    }

    @Override
    public void runScan(Runnable task) {}

    @Override
    public long logMillis(long lastMillis) {
      return wallMillis();
    }

    @Override
    public OptionalLong majorityMillis() {
      return OptionalLong.empty();
    }

    @Override
    public long wallMillis() {
      return System.currentTimeMillis();
    }

    @Override
    public long nanoTime() {
      return System.nanoTime();
    }
  }
}
