package quarry.meta.namespace.write;

import java.util.ArrayList;
import java.util.List;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.View;

/** Writes whose rows are read together, by one task. Rounds are read in parallel. */
final class Round {
  /** A millisecond or so of reads from memory: short enough to spread a burst over threads. */
  static final int MAX_KEYS = 128;

  /** The applied index when the round began. Each of its reads reflects at least this. */
  final long floorIndex;

  /** One bulk write, or any number of ordinary ones. */
  final List<Attempt> attempts;

  private final List<Attempt> unread = new ArrayList<>();
  private boolean finished;
  private boolean failed;

  Round(List<Attempt> attempts, long floorIndex) {
    this.attempts = attempts;
    this.floorIndex = floorIndex;
  }

  boolean isBulk() {
    return attempts.getFirst().isBulk();
  }

  /** Reads a few rows from the cache at once, and starts a task for anything else. */
  void start(AppliedState state, PipelineHost host, int heldKeys) {
    finished = !isBulk() && readCached(state);
    if (!finished) {
      host.runRead(() -> read(state, host, heldKeys));
    }
  }

  boolean isFinished() {
    return finished;
  }

  boolean hasFailed() {
    return failed;
  }

  /** Returns whether the cache had everything. */
  private boolean readCached(AppliedState state) {
    List<RowKey> keys = new ArrayList<>(attempts.size());
    for (Attempt attempt : attempts) {
      for (int i = 1; i < attempt.keys.length; i++) {
        keys.add(attempt.keys[i]);
      }
    }
    state.rowCache().prefetch(keys);
    long index = state.views().position().index();
    Attempt previous = null;
    for (Attempt attempt : attempts) {
      if (!attempt.readCached(state.rowCache(), index, previous)) {
        unread.add(attempt);
      }
      previous = attempt;
    }
    return unread.isEmpty();
  }

  private void read(AppliedState state, PipelineHost host, int heldKeys) {
    failed = true;
    try (View view = state.views().acquire()) {
      if (isBulk()) {
        readCached(state);
      }
      if (view != null) {
        unread.forEach(attempt -> attempt.readStored(state, view, heldKeys));
        failed = false;
      }
    } finally {
      host.runOnPipeline(() -> finished = true);
    }
  }
}
