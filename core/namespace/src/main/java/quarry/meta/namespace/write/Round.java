package quarry.meta.namespace.write;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.View;

/** Writes that are decided together, once their rows are read. Rounds are read in parallel. */
final class Round {
  /** Few enough that the front of a backlog is decided while the rest is read. */
  static final int MAX_KEYS = 128;

  /** A task's reads wait for the disk in turn, and a task for each would cost too many wake-ups. */
  private static final int WRITES_PER_TASK = 16;

  /** The applied index when the round began. Each of its reads reflects at least this. */
  final long floorIndex;

  /** One bulk write, or any number of ordinary ones. */
  final List<Attempt> attempts;

  private final OldRecordBytes old;
  private final BooleanSupplier mustStop;
  private int unfinishedTasks;
  private boolean failed;

  /**
   * @param isFirst whether no other round is undecided. It then reads on regardless of memory, so
   *     that rounds cannot all keep each other from finishing
   */
  Round(List<Attempt> attempts, long floorIndex, OldRecordBytes old, boolean isFirst) {
    this.old = old;
    this.mustStop = () -> !isFirst && old.isFull();
    this.attempts = attempts;
    this.floorIndex = floorIndex;
  }

  boolean isBulk() {
    return attempts.getFirst().isBulk();
  }

  /** Reads a few rows from the cache at once, and starts tasks for anything else. */
  void start(AppliedState state, PipelineHost host, int heldKeys) {
    List<Attempt> unread = isBulk() ? attempts : readCached(state);
    for (int from = 0; from < unread.size(); from += WRITES_PER_TASK) {
      List<Attempt> part = unread.subList(from, Math.min(unread.size(), from + WRITES_PER_TASK));
      unfinishedTasks++;
      host.runRead(() -> read(part, state, host, heldKeys));
    }
  }

  boolean isFinished() {
    return unfinishedTasks == 0;
  }

  boolean hasFailed() {
    return failed;
  }

  /** Returns the writes for which the cache did not have everything. */
  private List<Attempt> readCached(AppliedState state) {
    List<RowKey> keys = new ArrayList<>(attempts.size());
    for (Attempt attempt : attempts) {
      for (int i = 1; i < attempt.keys.length; i++) {
        keys.add(attempt.keys[i]);
      }
    }
    state.rowCache().prefetch(keys);
    long index = state.views().position().index();
    List<Attempt> unread = new ArrayList<>();
    Attempt previous = null;
    for (Attempt attempt : attempts) {
      if (!attempt.readCached(state.rowCache(), index, previous)) {
        unread.add(attempt);
      } else if (!isBulk()) {
        attempt.count(0, attempt.keys.length, old);
      }
      previous = attempt;
    }
    return unread;
  }

  private void read(List<Attempt> part, AppliedState state, PipelineHost host, int heldKeys) {
    boolean succeeded = false;
    try (View view = state.views().acquire()) {
      if (isBulk()) {
        readCached(state);
      }
      if (view != null) {
        succeeded =
            part.stream()
                .allMatch(attempt -> attempt.readStored(state, view, heldKeys, mustStop, old));
      }
    } finally {
      host.runOnPipeline(succeeded ? this::onTaskDone : this::onTaskFailed);
    }
  }

  private void onTaskDone() {
    unfinishedTasks--;
  }

  private void onTaskFailed() {
    failed = true;
    onTaskDone();
  }
}
