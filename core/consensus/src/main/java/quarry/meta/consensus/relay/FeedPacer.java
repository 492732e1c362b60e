package quarry.meta.consensus.relay;

import quarry.meta.consensus.ReplicaSettings;

/**
 * Holds committed entries back from a child that has asked for a pace, until an answer to its check
 * needs them. They then share the answer's packet, and one apply step.
 */
final class FeedPacer {
  /** Twice the pace, so that while answers come once a pace, nothing else is sent. */
  private final long maxHoldNanos;

  private long neededIndex;
  private long releasedIndex;
  private long holdUntilNanos;

  FeedPacer(long paceNanos, long now) {
    this.maxHoldNanos = 2 * Math.min(paceNanos, ReplicaSettings.MAX_PACE.toNanos());
    this.holdUntilNanos = now;
  }

  void need(long index) {
    neededIndex = Math.max(neededIndex, index);
  }

  /** Returns the last index that may be sent. */
  long release(long now, long commitIndex) {
    boolean needed = releasedIndex < neededIndex && neededIndex <= commitIndex;
    if (releasedIndex < commitIndex && (needed || now >= holdUntilNanos)) {
      releasedIndex = commitIndex;
      holdUntilNanos = now + maxHoldNanos;
    }
    return Math.min(releasedIndex, commitIndex);
  }

  long deadline(long commitIndex) {
    return releasedIndex < commitIndex ? holdUntilNanos : Long.MAX_VALUE;
  }
}
