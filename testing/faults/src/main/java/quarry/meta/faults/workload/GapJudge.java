package quarry.meta.faults.workload;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Knows whether one node was in service for all the time in which an archiver could have given up
 * an entry. If so, and it has the entry, the gap is the archiver's fault. For one thread.
 */
final class GapJudge {
  /** An outage between two looks this far apart may have gone unseen. */
  private static final long MAX_SILENCE_MS = 5_000;

  /** Time for the other nodes to hear of it, and for the archiver to write what it had read. */
  private static final long SETTLING_MS = 20_000;

  /** When the archive was last seen to end at each index. */
  private final NavigableMap<Long, Long> endedAtMs = new TreeMap<>();

  private long servingSinceMs = Long.MAX_VALUE;
  private long lookedAtMs;

  void onLook(long nowMs, long archiveEnd, boolean isServing) {
    if (!isServing) {
      servingSinceMs = Long.MAX_VALUE;
    } else if (servingSinceMs == Long.MAX_VALUE || nowMs - lookedAtMs > MAX_SILENCE_MS) {
      servingSinceMs = nowMs;
    }
    lookedAtMs = nowMs;
    endedAtMs.put(archiveEnd, nowMs);
  }

  /** Whether the archiver must have been able to ask it for the entry after this index. */
  boolean couldBeAskedAfter(long index) {
    Map.Entry<Long, Long> stillShort = endedAtMs.lowerEntry(index);
    return stillShort != null && servingSinceMs <= stillShort.getValue() - SETTLING_MS;
  }
}
