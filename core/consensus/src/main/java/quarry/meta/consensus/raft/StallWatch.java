package quarry.meta.consensus.raft;

import quarry.meta.consensus.Clock;

/**
 * Notices a leader that has work and applies nothing. A disk can hang under the state machine, or
 * under the reads that decide writes, while the log has nothing to sync and so shows no fault.
 */
public final class StallWatch {
  private final AwakeClock clock;
  private final long limitNanos;
  private long lastAppliedIndex;
  private long movedAt;

  /** Waits longer than for a sync, since it cannot tell whether the others would do better. */
  public StallWatch(RaftOptions options, Clock clock) {
    this.clock = new AwakeClock(clock, options.heartbeatNanos());
    this.limitNanos = 2 * options.patienceNanos();
  }

  /** Call at every poll. True once for each stretch of the limit's length without progress. */
  public boolean hasStalled(boolean hasWork, long appliedIndex) {
    clock.advance();
    boolean waiting = hasWork && appliedIndex == lastAppliedIndex;
    boolean stalled = waiting && clock.now() - movedAt >= limitNanos;
    if (stalled || !waiting) {
      movedAt = clock.now();
      lastAppliedIndex = appliedIndex;
    }
    return stalled;
  }
}
