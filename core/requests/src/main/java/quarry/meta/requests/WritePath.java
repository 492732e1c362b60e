package quarry.meta.requests;

import static quarry.meta.namespace.write.WriteReplies.NOT_LEADER;

import com.google.protobuf.ByteString;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Clock;
import quarry.meta.consensus.Log;
import quarry.meta.namespace.Namespace;
import quarry.meta.namespace.WritePipeline;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.write.PendingWrite;
import quarry.meta.namespace.write.PipelineHost;
import quarry.meta.namespace.write.SettingsEdit;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Takes writes in while this node leads, paces them, and feeds them to the {@link WritePipeline}.
 * That runs apart from the replica, so that deciding never delays a heartbeat or a read check. Safe
 * on any thread, unless stated.
 */
public final class WritePath {
  /**
   * Every entry costs every node a sync, packets and wake-ups, however few writes it holds. So
   * after deciding some writes, the leader gathers the next for this long per write. Above about
   * 12,000 writes/s the pause grows to its limit; a lone writer is never held up.
   */
  private static final long PAUSE_PER_WRITE_NANOS = TimeUnit.MICROSECONDS.toNanos(80);

  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** A backlog is decided in parts of this many writes, which the processor's cache holds. */
  private static final int WRITES_PER_POLL = 1024;

  /** The pipeline has work to do after a raise of the format level, even if nobody writes. */
  private static final long UPGRADE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long IDLE_POLL_NANOS = TimeUnit.HOURS.toNanos(1);

  private static final Reply OVERLOADED = Replies.unavailable("too many writes are waiting");

  /** Where the work runs. Once a task has thrown, no later encoding may run. */
  public interface Threads {
    /** Runs tasks in order, and calls {@link WritePath#poll} after them. */
    void decide(Runnable task);

    /** Runs tasks that may wait for the disk, many at a time. */
    void read(Runnable task);

    /** As {@link #read}, for tasks that come in floods and must not delay the others. */
    default void readBulk(Runnable task) {
      read(task);
    }

    /** Runs tasks in order. */
    void encode(Runnable task);

    /** Runs tasks in order, on the replica's thread. */
    void core(Runnable task);
  }

  private final Supplier<Namespace> namespace;
  private final Threads threads;
  private final Clock clock;
  private final WriteLimits limits;
  private final WriteInbox inbox;
  private final DisplacedLookup displaced;
  private final AtomicLong unfinishedReads = new AtomicLong();

  /**
   * What finished reads have to tell the pipeline. Only the first since a poll wakes its thread.
   */
  private final Queue<Runnable> readResults = new ConcurrentLinkedQueue<>();

  private final AtomicBoolean isWoken = new AtomicBoolean();
  private volatile boolean leading;

  // These belong to the deciding thread.
  private @Nullable WritePipeline pipeline;
  private @Nullable Leadership leadership;
  private final BulkPace bulk;
  private long pauseEndNanos;

  public WritePath(
      Supplier<Namespace> namespace, Log log, Threads threads, Clock clock, WriteLimits limits) {
    this.namespace = namespace;
    this.threads = threads;
    this.clock = clock;
    this.limits = limits;
    this.inbox = new WriteInbox(() -> threads.decide(() -> {}));
    this.displaced = new DisplacedLookup(log, threads);
    this.bulk = new BulkPace(clock.nanos());
    this.pauseEndNanos = clock.nanos();
  }

  /** Called on the core thread. */
  public void lead(long epoch, Leadership leadership) {
    threads.decide(
        () -> {
          endEpoch();
          this.leadership = leadership;
          pipeline = new WritePipeline(namespace.get(), new Host(leadership), limits);
          pipeline.lead(epoch);
        });
    leading = true;
  }

  /** Called on the core thread. */
  public void stepDown() {
    leading = false;
    threads.decide(this::endEpoch);
  }

  public boolean isLeading() {
    return leading;
  }

  /** Whether writes are waiting to be decided. */
  public boolean isBusy() {
    return !inbox.isEmpty() || unfinishedReads.get() > 0;
  }

  /** Starts a validated write. A NOT_LEADER reply has no body yet. */
  public void write(Request request, Consumer<Reply> done) {
    if (!leading) {
      done.accept(NOT_LEADER);
    } else if (request.getWrite().getReturnPrevious()) {
      offer(new PendingWrite(request, reply -> displaced.complete(request, reply, done)));
    } else {
      offer(new PendingWrite(request, done));
    }
  }

  /** As {@link #write}, to set the log's time back to the voters' clocks. */
  public void resetTime(Consumer<Reply> done) {
    offer(PendingWrite.resetTime(done));
  }

  /** As {@link #write}, for the cluster's settings. Answers once the change is committed. */
  public void changeSettings(SettingsEdit edit, Consumer<Reply> done) {
    offer(new PendingWrite(edit, done));
  }

  private void offer(PendingWrite attempt) {
    if (!leading) {
      attempt.done().accept(NOT_LEADER);
    } else if (!inbox.offer(attempt)) {
      attempt.done().accept(OVERLOADED);
    }
  }

  /**
   * On the deciding thread. Returns the {@link Clock#nanos} at which to poll again at the latest.
   */
  public long poll() {
    long now = clock.nanos();
    if (now - pauseEndNanos < 0) {
      return pauseEndNanos;
    }
    int gathered = 0;
    for (PendingWrite attempt : inbox.takeAll()) {
      admit(attempt, now);
      if (!attempt.isBulk() && ++gathered % WRITES_PER_POLL == 0) {
        pollPipeline();
      }
    }
    pauseEndNanos = now + Math.min(gathered * PAUSE_PER_WRITE_NANOS, MAX_PAUSE_NANOS);
    bulk.onBacklog(pipeline == null ? 0 : namespace.get().storeBacklog());
    for (PendingWrite batch = bulk.take(now); batch != null; batch = bulk.take(now)) {
      int keys = batch.weight();
      inbox.release(batch);
      batch.whenAnswered(() -> threads.decide(() -> bulk.onAnswered(keys)));
      submit(batch);
    }
    // Read before the poll, so that no raise falls between the two unseen.
    boolean awaitsUpgrade = leadership != null && leadership.formatLevel() < FormatLevel.NEWEST;
    pollPipeline();
    return bulk.deadlineOr(now, now + (awaitsUpgrade ? UPGRADE_POLL_NANOS : IDLE_POLL_NANOS));
  }

  private void admit(PendingWrite attempt, long nowNanos) {
    if (attempt.isBulk()) {
      bulk.add(attempt);
      return;
    }
    if (attempt.isSingle()) {
      bulk.onSingleWrite(nowNanos);
    }
    submit(attempt);
  }

  private void submit(PendingWrite attempt) {
    if (pipeline == null) {
      attempt.done().accept(NOT_LEADER);
    } else {
      pipeline.submit(attempt);
    }
  }

  private void pollPipeline() {
    isWoken.set(false);
    for (Runnable result = readResults.poll(); result != null; result = readResults.poll()) {
      result.run();
    }
    if (pipeline != null) {
      pipeline.poll();
    }
  }

  private void endEpoch() {
    if (pipeline != null) {
      pipeline.stepDown();
      pipeline = null;
      leadership = null;
    }
    bulk.drain(
        batch -> {
          inbox.release(batch);
          batch.done().accept(NOT_LEADER);
        });
  }

  private final class Host implements PipelineHost {
    private final Leadership leadership;

    Host(Leadership leadership) {
      this.leadership = leadership;
    }

    @Override
    public void runRead(Runnable task) {
      threads.read(counted(task));
    }

    @Override
    public void runBulkRead(Runnable task) {
      threads.readBulk(counted(task));
    }

    private Runnable counted(Runnable read) {
      unfinishedReads.incrementAndGet();
      return () -> {
        try {
          read.run();
        } finally {
          unfinishedReads.decrementAndGet();
        }
      };
    }

    @Override
    public void runOnPipeline(Runnable task) {
      readResults.add(task);
      if (!isWoken.getAndSet(true)) {
        threads.decide(() -> {});
      }
    }

    @Override
    public void propose(long epoch, Payload payload, LongConsumer onCommitted) {
      LongConsumer handBack = index -> threads.decide(() -> onCommitted.accept(index));
      threads.encode(
          () -> {
            ByteString encoded = payload.encode();
            threads.core(() -> leadership.propose(epoch, encoded, handBack));
          });
    }

    @Override
    public int formatLevel() {
      return leadership.formatLevel();
    }

    @Override
    public String spaceProblem() {
      return leadership.spaceProblem();
    }

    @Override
    public void runScan(Runnable task) {
      threads.read(task);
    }

    @Override
    public long logMillis(long lastMillis) {
      return leadership.clocks().logMillis(lastMillis);
    }

    @Override
    public OptionalLong majorityMillis() {
      return leadership.clocks().majorityMillis();
    }

    @Override
    public long wallMillis() {
      return clock.wallMillis();
    }

    @Override
    public long nanoTime() {
      return clock.nanos();
    }
  }
}
