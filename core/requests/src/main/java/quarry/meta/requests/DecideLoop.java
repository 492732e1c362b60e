package quarry.meta.requests;

import static quarry.meta.namespace.write.WriteReplies.NOT_LEADER;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Clock;
import quarry.meta.namespace.Namespace;
import quarry.meta.namespace.WritePipeline;
import quarry.meta.namespace.write.PendingWrite;
import quarry.meta.namespace.write.PipelineHost;
import quarry.meta.namespace.write.WriteLimits;

/**
 * Takes writes from the {@link WriteInbox}, paces them, and feeds them to the current epoch's
 * {@link WritePipeline}. Used on the deciding thread.
 */
final class DecideLoop {
  /**
   * Every entry costs every node a sync, packets and wake-ups, however few writes it holds. So
   * after deciding some writes, the leader gathers the next for this long per write. Above about
   * 12,000 writes/s the pause grows to its limit; a lone writer is never held up.
   */
  private static final long PAUSE_PER_WRITE_NANOS = TimeUnit.MICROSECONDS.toNanos(80);

  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** For what wakes nobody: a raise of the format level, or the end of the last read. */
  private static final long LOOK_AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private static final long IDLE_POLL_NANOS = TimeUnit.HOURS.toNanos(1);

  private final Supplier<Namespace> namespace;
  private final WritePath.Threads threads;
  private final Clock clock;
  private final WriteLimits limits;
  private final WriteInbox inbox;
  private final OldRecordReads reads;
  private final BulkPace bulk;
  private @Nullable WritePipeline pipeline;
  private long pauseEndNanos;
  private long tickNanos;

  DecideLoop(
      Supplier<Namespace> namespace,
      WritePath.Threads threads,
      Clock clock,
      WriteLimits limits,
      WriteInbox inbox,
      OldRecordReads reads) {
    this.namespace = namespace;
    this.threads = threads;
    this.clock = clock;
    this.limits = limits;
    this.inbox = inbox;
    this.reads = reads;
    this.bulk = new BulkPace(clock.nanos());
    this.pauseEndNanos = clock.nanos();
    this.tickNanos = clock.nanos();
  }

  void startEpoch(long epoch, Leadership leadership) {
    endEpoch();
    PipelineHost host = new LeaderPipelineHost(leadership, threads, clock, reads);
    pipeline = new WritePipeline(namespace.get(), host, limits);
    pipeline.lead(epoch);
  }

  void endEpoch() {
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

  /** Returns the {@link Clock#nanos} at which to poll again at the latest. */
  long poll() {
    long now = clock.nanos();
    if (now - pauseEndNanos < 0) {
      return pauseEndNanos;
    }
    // Callers are answered on this thread, between the parts of a backlog. Otherwise they would sit
    // idle until all of it was decided, and then this thread would.
    List<PendingWrite> part = inbox.takePart();
    boolean isBacklog = part.size() == WriteInbox.WRITES_PER_PART;
    int gathered = pipeline == null ? admitLater(part) : admit(part, now);
    long pauseNanos = isBacklog ? 0 : Math.min(gathered * PAUSE_PER_WRITE_NANOS, MAX_PAUSE_NANOS);
    pauseEndNanos = now + pauseNanos;
    bulk.onBacklog(pipeline == null ? 0 : namespace.get().storeBacklog());
    for (PendingWrite batch = bulk.take(now); batch != null; batch = bulk.take(now)) {
      int keys = batch.weight();
      inbox.release(batch);
      batch.whenAnswered(() -> threads.decide(() -> bulk.onAnswered(keys)));
      submit(batch);
    }
    long dueNanos = tickIfDue(now);
    reads.deliverResults();
    if (pipeline != null && isBacklog) {
      pipeline.decideReady();
    } else if (pipeline != null) {
      pipeline.poll();
    }
    // After the longest pause more writes are all but sure to wait, so none need wake this thread.
    if (isBacklog || pauseNanos == MAX_PAUSE_NANOS || !inbox.awaitWrite()) {
      return pauseEndNanos;
    }
    return bulk.deadlineOr(now, dueNanos);
  }

  /** Whether writes are waiting to be decided. Safe on any thread. */
  boolean isBusy() {
    return !inbox.isEmpty() || reads.isBusy();
  }

  /**
   * Returns when the log's time next needs an entry. None is made while writes wait: a leader that
   * is stuck on them gives way because its log stands still.
   */
  private long tickIfDue(long nowNanos) {
    if (pipeline == null) {
      return nowNanos + IDLE_POLL_NANOS;
    }
    if (nowNanos - tickNanos >= 0) {
      if (!inbox.isEmpty() || (reads.isBusy() && pipeline.hasUndecided())) {
        return nowNanos + LOOK_AGAIN_NANOS;
      }
      tickNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(pipeline.tick());
    }
    return tickNanos;
  }

  /** The start of their epoch may be queued already, and then they must not be refused. */
  private int admitLater(List<PendingWrite> part) {
    if (!part.isEmpty()) {
      threads.decide(() -> admit(part, clock.nanos()));
    }
    return 0;
  }

  /** Returns how many of them are not bulk writes. */
  private int admit(List<PendingWrite> part, long nowNanos) {
    int ordinary = 0;
    for (PendingWrite attempt : part) {
      ordinary += attempt.isBulk() ? 0 : 1;
      admit(attempt, nowNanos);
    }
    return ordinary;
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
}
