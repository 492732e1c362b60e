package quarry.meta.faults.workload;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.random.RandomGenerator;
import quarry.meta.faults.history.Recorder;

/**
 * A job that empties a run of wide folders, rests, fills them again, and rests. Emptying leaves
 * deletes for listings to jump, and filling writes enough at once to become a table file.
 */
final class Sweeper implements Actor {
  private static final int FOLDERS_PER_SWEEP = 8;
  private static final int LONGEST_REST_MS = 16_000;

  private record Task(Keyspace.Folder folder, boolean fills, boolean restsAfter) {}

  private final Caller caller;
  private final WideKeyspace keyspace;
  private final Witness witness;
  private final Recorder recorder;
  private final RandomGenerator random;
  private final Deque<Task> tasks = new ArrayDeque<>();
  private long wakeNanos = System.nanoTime();

  Sweeper(
      Caller caller,
      WideKeyspace keyspace,
      Witness witness,
      Recorder recorder,
      RandomGenerator random) {
    this.caller = caller;
    this.keyspace = keyspace;
    this.witness = witness;
    this.recorder = recorder;
    this.random = random;
  }

  /** Fills every folder, before any other client starts. */
  void fillAll() throws InterruptedException {
    keyspace.folders.forEach(folder -> tasks.add(new Task(folder, true, false)));
    while (!tasks.isEmpty()) {
      step();
    }
  }

  @Override
  public void step() throws InterruptedException {
    // Two of these batches are much of what a log retains, so each waits for the witness.
    if (System.nanoTime() - wakeNanos < 0 || !witness.await(recorder.highestIndex())) {
      return;
    }
    if (tasks.isEmpty()) {
      plan();
    }
    Task task = tasks.getFirst();
    Keyspace.Folder folder = task.folder;
    var steps = task.fills ? keyspace.fill(folder, random) : keyspace.clear(folder, random);
    if (caller.write(folder.bucket(), steps, false).ok() && tasks.removeFirst().restsAfter) {
      wakeNanos = System.nanoTime() + Duration.ofMillis(random.nextInt(LONGEST_REST_MS)).toNanos();
    }
  }

  /** Half the sweeps begin with the hot folders, where the other clients are. */
  private void plan() {
    int last = keyspace.folders.size() - FOLDERS_PER_SWEEP;
    int first = random.nextBoolean() ? 0 : random.nextInt(last + 1);
    List<Keyspace.Folder> run = keyspace.folders.subList(first, first + FOLDERS_PER_SWEEP);
    for (boolean fills : List.of(false, true)) {
      run.forEach(folder -> tasks.add(new Task(folder, fills, folder.equals(run.getLast()))));
    }
  }
}
