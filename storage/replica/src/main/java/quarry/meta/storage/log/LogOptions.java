package quarry.meta.storage.log;

/**
 * The log's sizes.
 *
 * @param segmentBytes a new segment begins rather than pass this size
 * @param tailBytes how much of the newest entries stays in memory
 * @param preallocate whether segments are filled with zeros beforehand, which makes each sync
 *     cheaper and doubles the bytes written; right for a voter, wasted on a listener
 */
public record LogOptions(int segmentBytes, int tailBytes, boolean preallocate) {
  private static final int MIN_SEGMENT_BYTES = 64 << 10;

  /** Small enough to check whole in a small heap, and to fill or delete without a long stall. */
  private static final int MAX_SEGMENT_BYTES = 16 << 20;

  /** Space is freed a segment at a time, so this many make retention accurate to an eighth. */
  private static final int SEGMENTS_RETAINED = 8;

  public LogOptions {
    if (segmentBytes <= 0 || segmentBytes > MAX_SEGMENT_BYTES || tailBytes < 0) {
      throw new IllegalArgumentException("bad log sizes: " + segmentBytes + ", " + tailBytes);
    }
  }

  /**
   * The heap that unwritten entries may take, which like the tail is less in a small heap. Past it
   * the replica stops what feeds the log, since appends never wait.
   */
  int backlogBytes() {
    return Math.clamp(4L * tailBytes, 4 << 20, 24 << 20);
  }

  /** With smaller segments if need be, for a log that may have to shrink to this size. */
  public LogOptions within(long bytes) {
    int most = forRetention(bytes, tailBytes, preallocate).segmentBytes();
    return new LogOptions(Math.min(segmentBytes, most), tailBytes, preallocate);
  }

  /** Chooses a segment size to suit a retention. */
  public static LogOptions forRetention(long retentionBytes, int tailBytes, boolean voter) {
    int segmentBytes =
        Math.clamp(retentionBytes / SEGMENTS_RETAINED, MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
    return new LogOptions(segmentBytes, tailBytes, voter);
  }
}
