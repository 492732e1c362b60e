package quarry.meta.consensus;

/**
 * What a replica's disk allows just now.
 *
 * @param isShort whether the disk is down to its reserve, or a voter's memory has no room for more
 *     keys
 * @param logBytes how much applied log to keep
 * @param mostLogBytes how much it may keep while nodes that are catching up need more
 * @param flushBytes how much log may be applied before the state machine is asked to flush
 */
public record DiskAllowance(boolean isShort, long logBytes, long mostLogBytes, long flushBytes) {
  /** For a disk with room for all of the log's retention. */
  public static DiskAllowance ample(long retentionBytes) {
    return new DiskAllowance(false, retentionBytes, Long.MAX_VALUE, retentionBytes);
  }
}
