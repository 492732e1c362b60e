package quarry.meta.requests;

import static quarry.meta.namespace.write.WriteReplies.NOT_LEADER;
import static quarry.meta.namespace.write.WriteReplies.OVERLOADED;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import quarry.meta.consensus.Clock;
import quarry.meta.consensus.Log;
import quarry.meta.namespace.Namespace;
import quarry.meta.namespace.write.PendingWrite;
import quarry.meta.namespace.write.SettingsEdit;
import quarry.meta.namespace.write.WriteLimits;
import quarry.meta.namespace.write.WriteOp;
import quarry.meta.namespace.write.op.ChangeSettingsOp;
import quarry.meta.namespace.write.op.ResetTimeOp;
import quarry.meta.namespace.write.op.WriteOps;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.connection.WriteDoor;

/**
 * Takes writes in while this node leads, and queues them for the {@link DecideLoop}. That runs
 * apart from the replica, so that deciding never delays a heartbeat or a read check. Safe on any
 * thread, unless stated.
 */
public final class WritePath {
  /** Where the work runs. Once a task has thrown, no later encoding may run. */
  public interface Threads {
    /** Runs tasks in order, and calls {@link WritePath#poll} after them. */
    void decide(Runnable task);

    /** Runs tasks that may wait for the disk, many at a time. */
    void read(Runnable task);

    /** The most rows that share one {@link #read}. */
    default int rowsPerRead() {
      return 1;
    }

    /** As {@link #read}, for tasks that come in floods and must not delay the others. */
    default void readBulk(Runnable task) {
      read(task);
    }

    /** As {@link #read}, for tasks that can take seconds, and so say nothing about the disk. */
    default void search(Runnable task) {
      read(task);
    }

    /** Runs tasks in order. */
    void encode(Runnable task);

    /** Runs tasks in order, on the replica's thread. */
    void core(Runnable task);
  }

  private final Threads threads;
  private final WriteAdmission admission;
  private final DisplacedLookup displaced;
  private final DecideLoop loop;
  private volatile boolean leading;

  public WritePath(
      Supplier<Namespace> namespace, Log log, Threads threads, Clock clock, WriteLimits limits) {
    this.threads = threads;
    this.admission = new WriteAdmission(limits, clock, () -> threads.decide(() -> {}));
    this.displaced = new DisplacedLookup(log, threads);
    this.loop =
        new DecideLoop(namespace, threads, clock, limits, admission, new OldRecordReads(threads));
  }

  /** Called on the core thread. */
  public void lead(long epoch, Leadership leadership) {
    threads.decide(() -> loop.startEpoch(epoch, leadership));
    leading = true;
  }

  /** Called on the core thread. */
  public void stepDown() {
    leading = false;
    List<PendingWrite> waiting = admission.takeAll();
    threads.decide(
        () -> {
          loop.endEpoch();
          waiting.forEach(attempt -> attempt.done().accept(NOT_LEADER));
        });
  }

  public boolean isLeading() {
    return leading;
  }

  /** Whether writes are waiting to be decided. */
  public boolean isBusy() {
    return loop.isBusy();
  }

  /**
   * How long ordinary writes now wait before the leader takes them up. It is 0 while the leader
   * keeps up, and about 300 ms in an overload. This costs one read of memory.
   */
  public long waitNanos() {
    return admission.waitNanos();
  }

  /** Lets connections refuse, before they parse them, the writes that {@link #write} would. */
  public WriteDoor door(RequestCounters counters) {
    return new WriteDoor() {
      @Override
      public boolean isCrowded() {
        return admission.isCrowded();
      }

      @Override
      public boolean admits(String keyId, long session, boolean isBulk) {
        boolean hasRoom = admission.hasRoomFor(keyId, session, isBulk);
        counters.refusedWrites.add(hasRoom ? 0 : 1);
        return hasRoom;
      }
    };
  }

  /** Starts a validated write. A NOT_LEADER reply has no body yet. */
  public void write(Request request, Consumer<Reply> done) {
    if (!leading) {
      done.accept(NOT_LEADER);
    } else if (request.getWrite().getReturnPrevious()) {
      offer(WriteOps.prepare(request, reply -> displaced.complete(request, reply, done)));
    } else {
      offer(WriteOps.prepare(request, done));
    }
  }

  /** As {@link #write}, to set the log's time back to the voters' clocks. */
  public void resetTime(String callerKeyId, boolean wereRight, Consumer<Reply> done) {
    submit(callerKeyId, new ResetTimeOp(wereRight), done);
  }

  /** As {@link #write}, for the cluster's settings. Answers once the change is committed. */
  public void changeSettings(String callerKeyId, SettingsEdit edit, Consumer<Reply> done) {
    submit(callerKeyId, new ChangeSettingsOp(edit), done);
  }

  /**
   * As {@link #write}, for an operation of an admin or of the leader itself.
   *
   * @param callerKeyId a credential that must still be valid when it is decided, or empty
   */
  public void submit(String callerKeyId, WriteOp op, Consumer<Reply> done) {
    offer(new PendingWrite(callerKeyId, op, done));
  }

  private void offer(PendingWrite attempt) {
    if (!leading) {
      attempt.done().accept(NOT_LEADER);
    } else if (!admission.offer(attempt)) {
      attempt.done().accept(OVERLOADED);
    }
  }

  /**
   * On the deciding thread. Returns the {@link Clock#nanos} at which to poll again at the latest.
   */
  public long poll() {
    return loop.poll();
  }
}
