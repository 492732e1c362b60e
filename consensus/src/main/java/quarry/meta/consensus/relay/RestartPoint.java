package quarry.meta.consensus.relay;

import static java.util.concurrent.TimeUnit.SECONDS;

import quarry.meta.consensus.wire.Position;

/**
 * Where a child that is behind this log should start its own. It needs a checkpoint from that point
 * or later, so an early point lets a crowd share one, at the price of more log to spool.
 */
final class RestartPoint {
  /** The point is one to two of these old, which covers the spread in a crowd's start. */
  private static final long SAMPLE_NANOS = SECONDS.toNanos(4);

  private final TreeNode node;
  private long olderIndex;
  private long newerIndex;
  private long nextSampleNanos;

  RestartPoint(TreeNode node) {
    this.node = node;
    this.nextSampleNanos = node.now();
  }

  void poll(long now) {
    if (now >= nextSampleNanos) {
      nextSampleNanos = now + SAMPLE_NANOS;
      olderIndex = newerIndex;
      newerIndex = node.progress().commitIndex();
    }
  }

  Position position() {
    Position base = node.log().base();
    if (node.progress().needsSnapshot()) {
      return base; // Whichever checkpoint this node gets will do for the child too.
    }
    long commitIndex = node.progress().commitIndex();
    long safeFromCompaction = commitIndex - (commitIndex - base.getIndex()) / 2;
    return node.log().positionAt(Math.clamp(olderIndex, safeFromCompaction, commitIndex));
  }
}
