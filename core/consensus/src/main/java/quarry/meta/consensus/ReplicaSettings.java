package quarry.meta.consensus;

import java.time.Duration;
import java.util.List;

/**
 * What voters and listeners share in their set-up.
 *
 * @param seeds for a voter, every voter; for a listener, one or more nodes to join through
 * @param logRetentionBytes how much applied log to keep for others that fall behind
 * @param maxLag the staleness past which every read is refused
 * @param maxChildren how many listeners this node feeds
 * @param heavyFeeds to how many of them its memory lets it send an entry of megabytes at once
 * @param snapshotBytesPerSecond the most that it sends to all receivers of checkpoints together
 * @param batchBytes the size of a checkpoint chunk, and the most in a feed or an apply of more than
 *     one entry; windows are multiples of it
 * @param pace zero, or for a listener short of processor time, how far apart to keep its checks and
 *     its batches of entries when busiest. It trades that much latency at each level for far fewer
 *     packets.
 * @param probesPerSecond how often all busy listeners together may ask the leader
 * @param zone the name of this node's site, or empty
 * @param historyId the only history that a listener may take up, or 0 for the first that it meets
 */
public record ReplicaSettings(
    Peer self,
    List<Peer> seeds,
    long logRetentionBytes,
    Duration maxLag,
    int maxChildren,
    int heavyFeeds,
    long snapshotBytesPerSecond,
    int batchBytes,
    Duration pace,
    int probesPerSecond,
    String zone,
    long historyId) {
  /** Checked at a start in about a second, and indexed in at most 36 MiB of heap. */
  public static final long USUAL_RETENTION_BYTES = 512L << 20;

  /** Occupies a gigabit link for 1 ms, which is as long as a check should wait behind it. */
  public static final int DEFAULT_BATCH_BYTES = 128 << 10;

  /** Half a core where packets are dearest. See journal/read-waits.md. */
  public static final int DEFAULT_PROBES_PER_SECOND = 16_000;

  /** Beyond this, a few levels of the tree would use up the lag limit. */
  public static final Duration MAX_PACE = Duration.ofMillis(50);

  /** A machine that needs a pace also stalls for many times that long. */
  private static final int PACES_OF_SLACK = 20;

  public ReplicaSettings {
    if (pace.isNegative() || pace.compareTo(MAX_PACE) > 0) {
      throw new IllegalArgumentException("the pace must be from zero to " + MAX_PACE);
    }
    seeds = List.copyOf(seeds);
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("a replica needs at least one seed");
    }
    if (logRetentionBytes < 0
        || !maxLag.isPositive()
        || maxChildren < 1
        || heavyFeeds < 1
        || snapshotBytesPerSecond < 1
        || batchBytes < 1
        || probesPerSecond < 1) {
      throw new IllegalArgumentException("a replica's limits must be positive");
    }
  }

  /** What this node adds to its time limits on others. Zero without a pace. */
  public long slackNanos() {
    return pace.toNanos() * PACES_OF_SLACK;
  }

  /** The most log that a replica should have to replay: a longer retention does not raise it. */
  public long replayBytes() {
    return Math.min(logRetentionBytes, USUAL_RETENTION_BYTES);
  }
}
