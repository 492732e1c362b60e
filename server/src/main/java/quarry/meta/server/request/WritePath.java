package quarry.meta.server.request;

import com.google.protobuf.ByteString;
import io.netty.channel.DefaultEventLoop;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.WritePipeline;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.write.Attempt;
import quarry.meta.namespace.write.PipelineHost;
import quarry.meta.namespace.write.SettingsEdit;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.server.loop.PolledLoop;
import quarry.meta.server.state.LiveState;

/**
 * Runs the write pipeline on its own thread while this node leads, so that deciding writes never
 * delays a heartbeat or a read check. Safe on any thread. A node that never leads starts no thread.
 */
public final class WritePath implements AutoCloseable {
  /**
   * Every entry costs every node a sync, packets and wake-ups, however few writes it holds. So
   * after deciding some writes, the leader gathers the next for this long per write. Above about
   * 12,000 writes/s the pause grows to its limit; a lone writer is never held up.
   */
  private static final long PAUSE_PER_WRITE_NANOS = TimeUnit.MICROSECONDS.toNanos(80);

  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A backlog is decided in parts of this many writes, which the processor's cache holds. */
  private static final int WRITES_PER_POLL = 1024;

  /**
   * A new leader finds its rows on the disk, as does any leader of a large namespace. At 0.3 ms a
   * read, this many threads do 100,000 a second.
   */
  private static final int READERS = 32;

  private static final Reply NOT_LEADER =
      Replies.error(ErrorCode.NOT_LEADER, "this node is not the leader");
  private static final Reply OVERLOADED = Replies.unavailable("too many writes are waiting");

  /** Appends to the log. Called on the core thread, and calls back on it. */
  public interface Proposer {
    void propose(long epoch, ByteString payload, LongConsumer onCommitted);
  }

  private final LiveState state;
  private final PolledLoop core;
  private final Consumer<Throwable> onFailure;
  private final PolledLoop decider;
  private final ExecutorService readers =
      Executors.newFixedThreadPool(READERS, new DefaultThreadFactory("read-for-write", true));
  private final ExecutorService encoder =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("encode", true));
  private final WriteInbox inbox;
  private final AtomicLong unfinishedReads = new AtomicLong();
  private volatile boolean leading;

  // These belong to the decider's thread.
  private @Nullable WritePipeline pipeline;

  private final BulkPace bulk = new BulkPace(System.nanoTime());
  private long pauseEndNanos = System.nanoTime();

  public WritePath(LiveState state, PolledLoop core, Consumer<Throwable> onFailure) {
    this.state = state;
    this.core = core;
    this.onFailure = onFailure;
    this.decider =
        new PolledLoop(new DefaultEventLoop(new DefaultThreadFactory("decide", true)), onFailure);
    // Every input is followed by a poll.
    this.inbox = new WriteInbox(() -> decider.execute(() -> {}));
  }

  /** Called on the core thread. */
  public void lead(long epoch, Proposer proposer, IntSupplier formatLevel) {
    decider.start(
        () -> {
          endEpoch();
          pipeline =
              new WritePipeline(
                  state.namespace(), new Host(proposer, formatLevel), WriteLimits.DEFAULT);
          pipeline.lead(epoch);
        },
        this::poll);
    leading = true;
  }

  /** Called on the core thread. */
  public void stepDown() {
    leading = false;
    decider.execute(this::endEpoch);
  }

  boolean isLeading() {
    return leading;
  }

  /** Whether writes are waiting to be decided. */
  public boolean isBusy() {
    return !inbox.isEmpty() || unfinishedReads.get() > 0;
  }

  /** A NOT_LEADER reply has no body yet. */
  void write(Request request, Consumer<Reply> done) {
    if (leading) {
      offer(new Attempt(request, done));
    } else {
      done.accept(NOT_LEADER);
    }
  }

  /** As {@link #write}, for the cluster's settings. Answers once the change is committed. */
  public void changeSettings(SettingsEdit edit, Consumer<Reply> done) {
    if (leading) {
      offer(new Attempt(edit, done));
    } else {
      done.accept(NOT_LEADER);
    }
  }

  private void offer(Attempt attempt) {
    if (!inbox.offer(attempt)) {
      attempt.done().accept(OVERLOADED);
    }
  }

  private long poll() {
    long now = System.nanoTime();
    if (now - pauseEndNanos < 0) {
      return pauseEndNanos;
    }
    int gathered = 0;
    for (Attempt attempt : inbox.takeAll()) {
      admit(attempt, now);
      if (!attempt.isBulk() && ++gathered % WRITES_PER_POLL == 0) {
        pollPipeline();
      }
    }
    pauseEndNanos = now + Math.min(gathered * PAUSE_PER_WRITE_NANOS, MAX_PAUSE_NANOS);
    for (Attempt batch = bulk.take(now); batch != null; batch = bulk.take(now)) {
      int keys = batch.weight();
      inbox.release(batch);
      batch.whenAnswered(() -> decider.execute(() -> bulk.onAnswered(keys)));
      submit(batch);
    }
    pollPipeline();
    return bulk.deadlineOr(now, now + TimeUnit.HOURS.toNanos(1));
  }

  private void admit(Attempt attempt, long nowNanos) {
    if (attempt.isBulk()) {
      bulk.add(attempt);
      return;
    }
    if (attempt.isSingle()) {
      bulk.onSingleWrite(nowNanos);
    }
    submit(attempt);
  }

  private void submit(Attempt attempt) {
    if (pipeline == null) {
      attempt.done().accept(NOT_LEADER);
    } else {
      pipeline.submit(attempt);
    }
  }

  private void pollPipeline() {
    if (pipeline != null) {
      pipeline.poll();
    }
  }

  private void endEpoch() {
    if (pipeline != null) {
      pipeline.stepDown();
      pipeline = null;
    }
    bulk.drain(
        batch -> {
          inbox.release(batch);
          batch.done().accept(NOT_LEADER);
        });
  }

  @Override
  public void close() {
    leading = false;
    decider.halt();
    decider.eventLoop().shutdownGracefully(0, 1, TimeUnit.SECONDS);
    readers.shutdownNow();
    encoder.shutdownNow();
  }

  private final class Host implements PipelineHost {
    private final Proposer proposer;

    private final IntSupplier formatLevel;

    Host(Proposer proposer, IntSupplier formatLevel) {
      this.formatLevel = formatLevel;
      this.proposer = proposer;
    }

    @Override
    public void runRead(Runnable task) {
      unfinishedReads.incrementAndGet();
      runOn(
          readers,
          () -> {
            try {
              task.run();
            } finally {
              unfinishedReads.decrementAndGet();
            }
          });
    }

    private void runOn(ExecutorService threads, Runnable task) {
      try {
        threads.execute(() -> runOrFail(task));
      } catch (RejectedExecutionException closed) {
        decider.halt();
      }
    }

    private void runOrFail(Runnable task) {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        // A payload that is dropped must not be followed by another.
        encoder.shutdownNow();
        onFailure.accept(e);
      }
    }

    @Override
    public void runOnPipeline(Runnable task) {
      decider.execute(task);
    }

    @Override
    public void propose(long epoch, Payload payload, LongConsumer onCommitted) {
      LongConsumer handBack = index -> decider.execute(() -> onCommitted.accept(index));
      runOn(
          encoder,
          () -> {
            ByteString encoded = payload.encode();
            core.execute(() -> proposer.propose(epoch, encoded, handBack));
          });
    }

    @Override
    public int formatLevel() {
      return formatLevel.getAsInt();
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
