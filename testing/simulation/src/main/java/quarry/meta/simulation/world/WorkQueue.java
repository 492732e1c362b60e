package quarry.meta.simulation.world;

import java.util.function.LongSupplier;

/**
 * A device or background thread: it does its jobs in order, takes time over each, and can stall.
 */
public final class WorkQueue {
  private final World world;
  private final SimProcess process;
  private final LongSupplier jobNanos;
  private long freeAt;

  public WorkQueue(World world, SimProcess process, LongSupplier jobNanos) {
    this.world = world;
    this.process = process;
    this.jobNanos = jobNanos;
  }

  /** The job takes effect when it ends, unless the process has died. Waiting jobs overlap. */
  public void submit(Runnable job) {
    freeAt = Math.max(freeAt, world.now() + jobNanos.getAsLong());
    process.after(freeAt - world.now(), job);
  }

  /** As {@link #submit}, but the job's time begins only when the jobs before it have ended. */
  public void submitInTurn(Runnable job) {
    freeAt = Math.max(freeAt, world.now()) + jobNanos.getAsLong();
    process.after(freeAt - world.now(), job);
  }

  /** Whether every job and every stall has had its time. */
  public boolean isFree() {
    return freeAt <= world.now();
  }

  /** Jobs submitted from now on end no sooner than this. */
  public void stall(long nanos) {
    freeAt = Math.max(freeAt, world.now() + nanos);
  }
}
