package quarry.meta.namespace.write;

import java.util.ArrayList;
import java.util.List;
import quarry.meta.namespace.state.AppliedState;
import quarry.meta.namespace.state.View;

/** Writes whose rows are read together, by one task. Rounds are read in parallel. */
final class Round {
  /** A millisecond or so of reads from memory: short enough to spread a burst over threads. */
  private static final int MAX_KEYS = 128;

  /** The applied index when the round began. Each of its reads reflects at least this. */
  final long floorIndex;

  final List<Attempt> attempts = new ArrayList<>();
  private final List<Attempt> unread = new ArrayList<>();
  private int keys;
  private boolean finished;
  private boolean failed;

  Round(long floorIndex) {
    this.floorIndex = floorIndex;
  }

  void add(Attempt attempt, AppliedState state) {
    attempts.add(attempt);
    keys += attempt.weight();
    if (!attempt.readCached(state.rowCache(), state.views().position().index())) {
      unread.add(attempt);
    }
  }

  boolean isFull() {
    return keys >= MAX_KEYS;
  }

  /** Starts the reads that the cache could not answer. */
  void start(AppliedState state, PipelineHost host, int heldKeys) {
    if (unread.isEmpty()) {
      finished = true;
    } else {
      host.runRead(() -> read(state, host, heldKeys));
    }
  }

  boolean isFinished() {
    return finished;
  }

  boolean hasFailed() {
    return failed;
  }

  private void read(AppliedState state, PipelineHost host, int heldKeys) {
    failed = true;
    try (View view = state.views().acquire()) {
      if (view != null) {
        unread.forEach(attempt -> attempt.readStored(state, view, heldKeys));
        failed = false;
      }
    } finally {
      host.runOnPipeline(() -> finished = true);
    }
  }
}
