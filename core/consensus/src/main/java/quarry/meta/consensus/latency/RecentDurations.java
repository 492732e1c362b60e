package quarry.meta.consensus.latency;

import java.util.Arrays;

/** The latest durations of one kind of work, about one for each heartbeat. */
public final class RecentDurations {
  /** Five seconds' worth. */
  private static final int KEPT = 100;

  private static final int RECENT = 5;
  private static final int LONGER = 40;

  /** So many bad samples are put down to chance. */
  private static final int FORGIVEN = 2;

  private final long[] ring = new long[KEPT];
  private long count;

  public void add(long nanos) {
    ring[(int) (count++ % KEPT)] = nanos;
  }

  long latest() {
    return count == 0 ? 0 : ring[(int) ((count - 1) % KEPT)];
  }

  /** The median of the last few. */
  public long typical() {
    return worstAfterForgiving(RECENT, RECENT / 2);
  }

  /** The median of the last two seconds. */
  long usual() {
    return worstAfterForgiving(LONGER, LONGER / 2);
  }

  /** As bad as it has been again and again. */
  long tail() {
    return worstAfterForgiving(KEPT, FORGIVEN);
  }

  private long worstAfterForgiving(int newest, int forgiven) {
    long[] sorted = new long[(int) Math.min(count, newest)];
    Arrays.setAll(sorted, age -> ring[(int) ((count - 1 - age) % KEPT)]);
    Arrays.sort(sorted);
    return sorted.length == 0 ? 0 : sorted[Math.max(0, sorted.length - 1 - forgiven)];
  }
}
