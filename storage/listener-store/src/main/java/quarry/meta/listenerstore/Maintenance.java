package quarry.meta.listenerstore;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The jobs in hand, and which of them a worker takes a step of. The one that frees the heap comes
 * first, and then the merges from the oldest. No worker waits for another's step. Thread-safe.
 */
final class Maintenance {
  private static final class InHand {
    final Job job;
    boolean isTaken;
    boolean hasRun;

    InHand(Job job) {
      this.job = job;
    }
  }

  private final JobPlanner planner;
  private final List<InHand> jobs = new ArrayList<>();

  /** Set while a flush or copy is planned or in hand. One at a time keeps the buffers in order. */
  private final AtomicBoolean isFreeingHeap = new AtomicBoolean();

  private int workers = 1;

  Maintenance(JobPlanner planner) {
    this.planner = planner;
  }

  /** At most so many runs are written at once, since each may take a buffer's worth of heap. */
  synchronized void setWorkers(int workers) {
    this.workers = workers;
  }

  synchronized int count() {
    return jobs.size();
  }

  /**
   * Workers count from 0, and each leaves as many jobs to those before it. So a merge begins only
   * when a worker would otherwise be idle, and the first worker alone finishes everything. Returns
   * false if there was nothing to do.
   */
  boolean step(int worker) throws IOException {
    if ((worker == 0 && beginFreeingHeap()) || (count() <= worker && begin(planner.planMerge()))) {
      return true;
    }
    InHand taken = take(worker);
    if (taken == null) {
      return false;
    }
    // A job whose step fails stays taken, so that nobody commits what it has half written.
    if (taken.job.step().take()) {
      giveBack(taken);
    } else {
      taken.job.commit().run();
      end(taken);
    }
    return true;
  }

  /** Drops the jobs in hand. No step may be in progress. */
  synchronized void endJobs() {
    List.copyOf(jobs).forEach(this::end);
  }

  private boolean beginFreeingHeap() throws IOException {
    if (isFreeingHeap.getAndSet(true)) {
      return false;
    }
    Job job = planner.planFreeingHeap();
    isFreeingHeap.set(job != null);
    return begin(job);
  }

  private boolean begin(@Nullable Job job) {
    if (job != null) {
      synchronized (this) {
        jobs.add(job.freesHeap() ? 0 : jobs.size(), new InHand(job));
      }
    }
    return job != null;
  }

  private synchronized @Nullable InHand take(int worker) {
    for (InHand each : jobs.subList(Math.min(worker, jobs.size()), jobs.size())) {
      if (!each.isTaken && (each.hasRun || hasRoomForRunOf(each))) {
        each.isTaken = true;
        each.hasRun = true;
        return each;
      }
    }
    return null;
  }

  /** A flush counts from the start, so it gets the room of the next merge that ends a run. */
  private boolean hasRoomForRunOf(InHand next) {
    return jobs.stream()
            .filter(other -> !other.equals(next) && (other.hasRun || other.job.freesHeap()))
            .count()
        < workers;
  }

  private synchronized void giveBack(InHand taken) {
    taken.isTaken = false;
    taken.hasRun = !taken.job.isBetweenRuns().getAsBoolean();
  }

  private void end(InHand taken) {
    taken.job.close().run();
    synchronized (this) {
      jobs.remove(taken);
    }
    if (taken.job.freesHeap()) {
      isFreeingHeap.set(false);
    }
  }
}
