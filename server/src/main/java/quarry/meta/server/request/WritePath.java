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
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.WritePipeline;
import quarry.meta.namespace.write.PipelineHost;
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
  /** Requests on their way to the pipeline, which has its own limits. */
  private static final long MAX_QUEUED_BYTES = 64 << 20;

  /**
   * Every entry costs every node a sync, packets and wake-ups, however few writes it holds. So
   * after deciding some writes, the leader gathers the next for this long per write. Above about
   * 12,000 writes/s the pause grows to its limit; a lone writer is never held up.
   */
  private static final long PAUSE_PER_WRITE_NANOS = TimeUnit.MICROSECONDS.toNanos(80);

  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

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
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors(), 2, 8),
          new DefaultThreadFactory("write-read", true));
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong unfinishedReads = new AtomicLong();
  private volatile boolean leading;

  // These belong to the decider's thread.
  private @Nullable WritePipeline pipeline;

  private long gathered;
  private long pauseEndNanos = System.nanoTime();

  public WritePath(LiveState state, PolledLoop core, Consumer<Throwable> onFailure) {
    this.state = state;
    this.core = core;
    this.onFailure = onFailure;
    this.decider =
        new PolledLoop(new DefaultEventLoop(new DefaultThreadFactory("decide", true)), onFailure);
  }

  /** Called on the core thread. */
  public void lead(long epoch, Proposer proposer) {
    decider.start(
        () -> {
          endEpoch();
          pipeline = new WritePipeline(state.namespace(), new Host(proposer), WriteLimits.DEFAULT);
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

  /** Whether writes are waiting to be decided. */
  public boolean isBusy() {
    return queuedBytes.get() > 0 || unfinishedReads.get() > 0;
  }

  /** A NOT_LEADER reply has no body yet. */
  void write(Request request, Consumer<Reply> done) {
    int bytes = request.getSerializedSize();
    if (!leading) {
      done.accept(NOT_LEADER);
    } else if (queuedBytes.addAndGet(bytes) > MAX_QUEUED_BYTES) {
      queuedBytes.addAndGet(-bytes);
      done.accept(OVERLOADED);
    } else {
      decider.execute(
          () -> {
            queuedBytes.addAndGet(-bytes);
            if (pipeline == null) {
              done.accept(NOT_LEADER);
            } else {
              gathered++;
              pipeline.submit(request, done);
            }
          });
    }
  }

  private long poll() {
    long now = System.nanoTime();
    if (now - pauseEndNanos < 0) {
      return pauseEndNanos;
    }
    pauseEndNanos = now + Math.min(gathered * PAUSE_PER_WRITE_NANOS, MAX_PAUSE_NANOS);
    gathered = 0;
    if (pipeline != null) {
      pipeline.poll();
    }
    return now + TimeUnit.HOURS.toNanos(1);
  }

  private void endEpoch() {
    if (pipeline != null) {
      pipeline.stepDown();
      pipeline = null;
    }
  }

  @Override
  public void close() {
    leading = false;
    decider.halt();
    decider.eventLoop().shutdownGracefully(0, 1, TimeUnit.SECONDS);
    readers.shutdownNow();
  }

  private final class Host implements PipelineHost {
    private final Proposer proposer;

    Host(Proposer proposer) {
      this.proposer = proposer;
    }

    @Override
    public void runRead(Runnable task) {
      unfinishedReads.incrementAndGet();
      try {
        readers.execute(() -> readOrFail(task));
      } catch (RejectedExecutionException closed) {
        decider.halt();
      }
    }

    private void readOrFail(Runnable task) {
      try {
        task.run();
      } catch (RuntimeException | Error e) {
        onFailure.accept(e);
      } finally {
        unfinishedReads.decrementAndGet();
      }
    }

    @Override
    public void runOnPipeline(Runnable task) {
      decider.execute(task);
    }

    @Override
    public void propose(long epoch, ByteString payload, LongConsumer onCommitted) {
      LongConsumer handBack = index -> decider.execute(() -> onCommitted.accept(index));
      core.execute(() -> proposer.propose(epoch, payload, handBack));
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
