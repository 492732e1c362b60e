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
 * @param snapshotBytesPerSecond the most that it sends to all receivers of checkpoints together
 * @param batchBytes the size of a checkpoint chunk, and the most in a feed or an apply of more than
 *     one entry; windows are multiples of it
 */
public record ReplicaSettings(
    Peer self,
    List<Peer> seeds,
    long logRetentionBytes,
    Duration maxLag,
    int maxChildren,
    long snapshotBytesPerSecond,
    int batchBytes) {
  /** Occupies a gigabit link for 1 ms, which is as long as a check should wait behind it. */
  public static final int DEFAULT_BATCH_BYTES = 128 << 10;

  public ReplicaSettings {
    seeds = List.copyOf(seeds);
    if (seeds.isEmpty()) {
      throw new IllegalArgumentException("a replica needs at least one seed");
    }
    if (logRetentionBytes < 0
        || !maxLag.isPositive()
        || maxChildren < 1
        || snapshotBytesPerSecond < 1
        || batchBytes < 1) {
      throw new IllegalArgumentException("a replica's limits must be positive");
    }
  }
}
