package quarry.meta.storage.log;

import java.util.TreeMap;

/** Tells an entry that stays unreadable from a read that fails for a moment. For one thread. */
final class FailedReads {
  private static final int TRIES = 10;

  /** Readers may ask again at once, so only one failure in this time counts. */
  private static final long PAUSE_NANOS = 1_000_000_000;

  private static final int MAX_ENTRIES = 1024;

  private record Failures(int count, long lastNanos) {}

  private final TreeMap<Long, Failures> byIndex = new TreeMap<>();

  /** Notes a failed read, and returns whether to give the entry up. */
  boolean isLasting(long index, long nowNanos) {
    Failures failures =
        byIndex.merge(
            index,
            new Failures(1, nowNanos),
            (old, _) ->
                nowNanos - old.lastNanos < PAUSE_NANOS
                    ? old
                    : new Failures(old.count + 1, nowNanos));
    if (byIndex.size() > MAX_ENTRIES) {
      byIndex.pollFirstEntry();
    }
    return failures.count >= TRIES;
  }

  void forget(long index) {
    byIndex.remove(index);
  }
}
