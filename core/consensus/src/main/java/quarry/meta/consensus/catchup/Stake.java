package quarry.meta.consensus.catchup;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import quarry.meta.consensus.wire.NodeInfo;

/**
 * What a listener would lose by starting on another checkpoint, and so would every member behind
 * it. It keeps a checkpoint that can still be had, until it has waited as long as its bytes took to
 * copy. The members of a chain stall together, so they also give up together, and not in turn.
 */
final class Stake {
  private static final long PERIOD_NANOS = SECONDS.toNanos(2);

  /** What it may take to find another source, and for that to make a checkpoint. */
  private static final long FRESH_START_SECONDS = 30;

  /** A node that changes its parent is missing from the directory for about this long. */
  private static final long UNSEEN_NANOS = SECONDS.toNanos(4);

  private final Download download;
  private long periodNanos;
  private long periodBytes;
  private long usualBytesPerSecond;

  /** When bytes last came, or a node last showed the whole checkpoint. */
  private long seenNanos;

  /** When going on was last quicker than starting again. */
  private long soundNanos;

  Stake(Download download, long now) {
    this.download = download;
    this.periodNanos = now;
    this.seenNanos = now;
    this.soundNanos = now;
  }

  /** Whether a new copy at the usual rate would end sooner than this one at its present rate. */
  static boolean isOutrun(Download download, double rate, long usualBytesPerSecond) {
    double afresh = (double) download.totalBytes() / usualBytesPerSecond + FRESH_START_SECONDS;
    return rate == 0 || download.missingBytes() > rate * afresh;
  }

  boolean isDue(long now) {
    return now - periodNanos >= PERIOD_NANOS;
  }

  /** Ends a period. Takes the directory, less the nodes that this listener distrusts. */
  void look(List<NodeInfo> trusted, long usualBytesPerSecond, long now) {
    double rate = 1e9 * (download.writtenBytes() - periodBytes) / (now - periodNanos);
    if (rate > 0 || trusted.stream().anyMatch(this::showsWhole)) {
      seenNanos = now;
    }
    if (!isOutrun(download, rate, usualBytesPerSecond)) {
      soundNanos = now;
    }
    this.usualBytesPerSecond = usualBytesPerSecond;
    periodNanos = now;
    periodBytes = download.writtenBytes();
  }

  boolean isWorthKeeping(long now) {
    return usualBytesPerSecond > 0
        && now - seenNanos <= UNSEEN_NANOS
        && now - soundNanos < 1e9 * download.copiedBytes() / usualBytesPerSecond;
  }

  private boolean showsWhole(NodeInfo node) {
    return node.getCopy().getCheckpointId() == download.manifest().getId()
        && node.getCopy().getHeldBytes() == download.totalBytes();
  }
}
