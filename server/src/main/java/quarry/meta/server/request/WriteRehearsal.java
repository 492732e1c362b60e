package quarry.meta.server.request;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import quarry.meta.namespace.LoggedPayload;
import quarry.meta.namespace.Namespace;
import quarry.meta.namespace.NamespaceOptions;
import quarry.meta.namespace.WritePipeline;
import quarry.meta.namespace.store.MemoryStore;
import quarry.meta.namespace.write.PipelineHost;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.Validation;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.OpenSession;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.StatBucket;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteId;
import quarry.meta.protocol.wire.WriteResult;

/**
 * Decides some writes against a scratch namespace in memory. A voter does this when it starts, so
 * that the first writes after it takes the lead do not wait for classes to be loaded and compiled.
 */
public final class WriteRehearsal implements PipelineHost {
  /** Enough calls for the JVM's first compiler, at a cost of well under a second. */
  private static final int ROUNDS = 400;

  private final Namespace scratch =
      new Namespace(new MemoryStore(), new NamespaceOptions("rehearsal", 1 << 16, 0, System::nanoTime, () -> 1));
  private final WritePipeline pipeline = new WritePipeline(scratch, this, WriteLimits.DEFAULT);
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private long session;
  private long sequence;

  private WriteRehearsal() {}

  /**
   * Blocks until it is done, and changes nothing of the node's.
   *
   * @param ownStore reads the node's own store, which a follower may never have done
   */
  public static void run(Function<Request, Reply> ownStore) {
    for (int round = 0; round < ROUNDS; round++) {
      StatBucket.Builder stat = StatBucket.newBuilder().setBucket("scratch-" + round);
      var _ = ownStore.apply(Request.newBuilder().setStatBucket(stat).build());
    }
    WriteRehearsal rehearsal = new WriteRehearsal();
    try {
      rehearsal.rehearse();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    } finally {
      rehearsal.scratch.close();
    }
  }

  private void rehearse() throws InvalidProtocolBufferException {
    pipeline.lead(1);
    session = write(Write.newBuilder().setOpenSession(OpenSession.getDefaultInstance())).getSession();
    write(Write.newBuilder().setCreateBucket(CreateBucket.getDefaultInstance()));
    for (int round = 0; round < ROUNDS; round++) {
      ByteString key = ByteString.copyFromUtf8("key/" + round);
      ByteString moved = key.concat(key);
      Put.Builder put = Put.newBuilder().setRecord(ObjectRecord.newBuilder().setKey(key).setEtag("e"));
      write(Write.newBuilder().setPut(put));
      write(Write.newBuilder().setBatch(Batch.newBuilder().addOps(BatchOp.newBuilder().setPut(put.setIfMatch("e")))));
      write(Write.newBuilder().setRename(Rename.newBuilder().setKey(key).setTo(moved)));
      write(Write.newBuilder().setDelete(Delete.newBuilder().setKey(moved)));
    }
    pipeline.stepDown();
  }

  private WriteResult write(Write.Builder write) throws InvalidProtocolBufferException {
    Request.Builder built = Request.newBuilder().setWrite(write.setBucket("scratch"));
    if (session != 0) {
      sequence++;
      built.setWriteId(WriteId.newBuilder().setSession(session).setSequence(sequence).setSettledBelow(sequence));
    }
    Request request = Request.parseFrom(built.build().toByteArray());
    List<Reply> replies = new ArrayList<>();
    Reply invalid = Validation.check(request);
    tasks.add(() -> pipeline.submit(request, replies::add));
    while (!tasks.isEmpty()) {
      tasks.removeFirst().run();
      pipeline.poll();
    }
    if (invalid != null || replies.size() != 1 || replies.getFirst().getError() != ErrorCode.OK) {
      throw new IllegalStateException("A rehearsed write failed: " + invalid + ", " + replies);
    }
    return WriteResult.parseFrom(replies.getFirst().getBody());
  }

  @Override
  public void runRead(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void runOnPipeline(Runnable task) {
    tasks.add(task);
  }

  @Override
  public void propose(long epoch, ByteString payload, LongConsumer onCommitted) {
    tasks.add(
        () -> {
          long index = scratch.appliedIndex() + 1;
          scratch.apply(List.of(new LoggedPayload(index, payload)), index, new byte[0]);
          onCommitted.accept(index);
        });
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
