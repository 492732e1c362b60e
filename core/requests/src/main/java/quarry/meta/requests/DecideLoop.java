package quarry.meta.requests;

import static quarry.meta.namespace.write.WriteReplies.NOT_LEADER;

import java.util.List;
import java.util.OptionalLong;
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
 * Takes writes from the {@link WriteAdmission}, and feeds them to the current epoch's {@link
 * WritePipeline} as fast as that finishes them. Used on the deciding thread.
 */
final class DecideLoop {
  /**
   * Every entry costs every node a sync, packets and wake-ups, however few writes it holds. So
   * after deciding some writes, the leader gathers the next for this long per write. Above about
   * 12,000 writes/s the pause grows to its limit; a lone writer is never held up.
   */
  private static final long PAUSE_PER_WRITE_NANOS = TimeUnit.MICROSECONDS.toNanos(80);

  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** How often the listeners' reports are looked at, while bulk writes wait. */
  private static final long FLEET_LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** Neither the apply step nor the store wakes anybody when it has made room. */
  private static final long HELD_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** For what wakes nobody: a raise of the format level, or the end of the last read. */
  private static final long LOOK_AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Bulk writes are at their slowest once ordinary ones wait this long. */
  private static final double BULK_YIELDS_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final long IDLE_POLL_NANOS = TimeUnit.HOURS.toNanos(1);

  private final Supplier<Namespace> namespace;
  private final WritePath.Threads threads;
  private final Clock clock;
  private final WriteLimits limits;
  private final WriteAdmission admission;
  private final OldRecordReads reads;
  private final BulkPace bulk;
  private @Nullable WritePipeline pipeline;
  private long pauseEndNanos;
  private long tickNanos;
  private long fleetLookNanos;

  /** Runs on the core thread. */
  private Runnable lookAtFleet = () -> {};

  DecideLoop(
      Supplier<Namespace> namespace,
      WritePath.Threads threads,
      Clock clock,
      WriteLimits limits,
      WriteAdmission admission,
      OldRecordReads reads) {
    this.namespace = namespace;
    this.threads = threads;
    this.clock = clock;
    this.limits = limits;
    this.admission = admission;
    this.reads = reads;
    this.bulk = new BulkPace(clock.nanos());
    this.pauseEndNanos = clock.nanos();
    this.tickNanos = clock.nanos();
    this.fleetLookNanos = clock.nanos();
  }

  void startEpoch(long epoch, Leadership leadership) {
    endEpoch();
    PipelineHost host = new LeaderPipelineHost(leadership, threads, clock, reads);
    pipeline = new WritePipeline(namespace.get(), host, limits);
    pipeline.lead(epoch);
    FleetLag fleet = new FleetLag();
    lookAtFleet =
        () -> {
          OptionalLong lagNanos = fleet.look(leadership.directory(), clock.nanos());
          threads.decide(() -> bulk.onFleetLag(lagNanos, clock.nanos()));
        };
  }

  void endEpoch() {
    if (pipeline != null) {
      pipeline.stepDown();
      pipeline = null;
    }
  }

  /** Returns the {@link Clock#nanos} at which to poll again at the latest. */
  long poll() {
    long now = clock.nanos();
    if (now - pauseEndNanos < 0) {
      return pauseEndNanos;
    }
    WritePipeline current = pipeline;
    if (current == null) {
      return pollBetweenEpochs(now);
    }
    double fullness = (double) current.backlog() / admission.pipelineLimit();
    boolean hasRoom = fullness < 1;
    double storeBacklog = namespace.get().storeBacklog();
    // Callers are answered on this thread, between the parts of a backlog. Otherwise they would sit
    // idle until all of it was decided, and then this thread would.
    WriteAdmission.Part part = admission.takePart(hasRoom, storeBacklog, now);
    for (PendingWrite attempt : part.writes()) {
      if (attempt.isSingle()) {
        bulk.onSingleWrite(now);
      }
      current.submit(attempt);
    }
    long pauseNanos =
        part.isBacklog()
            ? 0
            : Math.min(part.writes().size() * PAUSE_PER_WRITE_NANOS, MAX_PAUSE_NANOS);
    pauseEndNanos = now + pauseNanos;
    if (hasRoom && admission.hasBulk()) {
      // Bulk writes slow down before the pipeline is full, and so leave its room to the others.
      double behind = Math.max(2 * fullness - 1, admission.waitNanos() / BULK_YIELDS_NANOS);
      bulk.onBacklog(Math.clamp(behind, storeBacklog, 1));
      submitBulk(current, now);
    }
    long dueNanos = tickIfDue(current, now);
    reads.deliverResults();
    if (part.isBacklog()) {
      current.decideReady();
    } else {
      current.poll();
    }
    // After the longest pause more writes are all but sure to wait, so none need wake this thread.
    if (part.isBacklog() || pauseNanos == MAX_PAUSE_NANOS) {
      return pauseEndNanos;
    }
    boolean hasOrdinary = !admission.awaitWrite();
    if (hasOrdinary) {
      return part.writes().isEmpty() ? now + HELD_POLL_NANOS : pauseEndNanos;
    } else if (!hasRoom && admission.hasBulk()) {
      return now + HELD_POLL_NANOS;
    }
    return admission.hasBulk() ? bulk.deadlineOr(now, dueNanos) : dueNanos;
  }

  private void submitBulk(WritePipeline current, long nowNanos) {
    if (nowNanos - fleetLookNanos >= 0) {
      fleetLookNanos = nowNanos + FLEET_LOOK_NANOS;
      threads.core(lookAtFleet);
    }
    while (bulk.isDue(nowNanos)) {
      PendingWrite batch = admission.takeBulk();
      if (batch == null) {
        return;
      }
      int keys = batch.weight();
      bulk.onTaken(keys, nowNanos);
      batch.whenAnswered(() -> threads.decide(() -> bulk.onAnswered(keys)));
      current.submit(batch);
    }
  }

  /** The start of a write's epoch may be queued already, and then it must not be refused. */
  private long pollBetweenEpochs(long nowNanos) {
    reads.deliverResults();
    List<PendingWrite> early = admission.takeAll();
    if (!early.isEmpty()) {
      threads.decide(() -> early.forEach(this::submit));
    }
    return admission.awaitWrite() && !admission.hasBulk() ? nowNanos + IDLE_POLL_NANOS : nowNanos;
  }

  /** Whether writes are waiting to be decided. Safe on any thread. */
  boolean isBusy() {
    return !admission.isEmpty() || reads.isBusy();
  }

  /**
   * Returns when the log's time next needs an entry. None is made while writes wait: a leader that
   * is stuck on them gives way because its log stands still.
   */
  private long tickIfDue(WritePipeline current, long nowNanos) {
    if (nowNanos - tickNanos >= 0) {
      if (!admission.isEmpty() || (reads.isBusy() && current.hasUndecided())) {
        return nowNanos + LOOK_AGAIN_NANOS;
      }
      tickNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(current.tick());
    }
    return tickNanos;
  }

  private void submit(PendingWrite attempt) {
    if (pipeline == null) {
      attempt.done().accept(NOT_LEADER);
    } else {
      pipeline.submit(attempt);
    }
  }
}
