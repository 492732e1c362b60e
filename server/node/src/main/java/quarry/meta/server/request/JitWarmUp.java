package quarry.meta.server.request;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import quarry.meta.consensus.Clock;
import quarry.meta.consensus.Log;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.namespace.store.StoreException;
import quarry.meta.protocol.Validation;
import quarry.meta.protocol.wire.OpenSession;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteId;
import quarry.meta.protocol.wire.WriteResult;
import quarry.meta.requests.Leadership;
import quarry.meta.requests.WritePath;
import quarry.meta.server.loop.ThreadPlacement;
import quarry.meta.server.state.CurrentNamespace;

/**
 * Has a follower of a busy cluster decide made-up writes, and throws their effects away. The JVM
 * has then compiled the leader's code before it is needed, rather than during a failover. They go
 * through a write path of their own, so that the classes and branches are those of real writes.
 *
 * <p>Deciding only reads the namespace, and nothing here can reach the log. Runs once, on a thread
 * of its own.
 */
public final class JitWarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(JitWarmUp.class);

  /** With fewer entries a second than this, even interpreted code keeps up. */
  private static final int BUSY_ENTRIES_PER_SECOND = 200;

  /** Enough for the optimising compiler, spread over some 20 s. */
  private static final int ROUNDS = 6000;

  private static final int MOST_WRITES_PER_ROUND = 32;

  /** Decoding a full entry costs more than deciding a round, so one entry supplies many rounds. */
  private static final int MOST_WRITES_PER_ENTRY = 512;

  private static final long PAUSE_MS = 3;
  private static final long LAST_ANSWERS_MS = 1000;

  private final CountDownLatch closed = new CountDownLatch(1);
  private final CurrentNamespace state;
  private final Log log;
  private final WritePath real;
  private final Consumer<Throwable> onStoreFailure;
  private final AtomicLong answered = new AtomicLong();
  private long sequence;

  public JitWarmUp(
      CurrentNamespace state,
      Log log,
      Executor core,
      WritePath real,
      Leadership pretence,
      Clock clock,
      Consumer<Throwable> onStoreFailure) {
    this.onStoreFailure = onStoreFailure;
    this.state = state;
    this.log = log;
    this.real = real;
    Thread.ofPlatform()
        .name(ThreadPlacement.WARM_UP)
        .daemon()
        .start(() -> run(core, pretence, clock));
  }

  private void run(Executor core, Leadership pretence, Clock clock) {
    try {
      if (awaitTraffic(state)) {
        try (WriteThreads threads = new WriteThreads(state, log, core, clock, this::giveUp)) {
          threads.path().lead(1, pretence);
          play(threads.path());
          awaitAnswers();
        }
        if (!real.isLeading()) {
          state.namespace().emptyCache();
        }
        LOG.info("Has decided {} made-up writes to warm up the JIT compiler", answered.get());
      }
    } catch (InterruptedException | InvalidProtocolBufferException | RuntimeException e) {
      giveUp(e);
    }
  }

  /**
   * Only speed depends on this, and every follower would meet the same fault at once. But a store
   * that fails is this node's own, and serves its reads too.
   */
  void giveUp(Throwable cause) {
    if (cause instanceof StoreException) {
      onStoreFailure.accept(cause);
    }
    LOG.warn("Stopped warming up the JIT compiler", cause);
    close();
  }

  private void play(WritePath path) throws InterruptedException, InvalidProtocolBufferException {
    CompletableFuture<Reply> opened = new CompletableFuture<>();
    Write.Builder open = Write.newBuilder().setOpenSession(OpenSession.getDefaultInstance());
    path.write(Request.newBuilder().setWrite(open).build(), opened::complete);
    long session =
        WriteResult.parseFrom(opened.orTimeout(1, TimeUnit.MINUTES).join().getBody()).getSession();
    MadeUpWrites writes = new MadeUpWrites();
    Queue<Write> unsent = new ArrayDeque<>();
    for (int round = 0; round < ROUNDS && !real.isLeading() && pause(PAUSE_MS); round++) {
      int wanted = 1 + round % MOST_WRITES_PER_ROUND;
      if (unsent.size() < wanted) {
        unsent.addAll(afterNewestEntry(writes));
      }
      for (int i = 0; i < wanted && !unsent.isEmpty(); i++) {
        send(unsent.remove(), session, path);
      }
    }
  }

  private List<Write> afterNewestEntry(MadeUpWrites writes) {
    long index = state.appliedIndex();
    List<Entry> newest = log.recent(index, index, 1);
    return newest != null && newest.getFirst().getKind() == Entry.Kind.DATA
        ? writes.after(newest.getFirst().getPayload(), MOST_WRITES_PER_ENTRY)
        : List.of();
  }

  private void send(Write write, long session, WritePath path)
      throws InvalidProtocolBufferException {
    WriteId.Builder id =
        WriteId.newBuilder()
            .setSession(session)
            .setSequence(++sequence)
            .setSettledBelow(answered.get() + 1);
    Request sent = Request.newBuilder().setWrite(write).setWriteId(id).build();
    Request received = Request.parseFrom(sent.toByteArray());
    if (Validation.check(received) == null) {
      path.write(received, _ -> answered.incrementAndGet());
    }
  }

  /** A read that ended after the cache was emptied would put it back into use for good. */
  private void awaitAnswers() throws InterruptedException {
    for (long waited = 0; waited < LAST_ANSWERS_MS; waited += PAUSE_MS) {
      if (answered.get() >= sequence || !pause(PAUSE_MS)) {
        return;
      }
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
}
