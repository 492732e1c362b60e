package quarry.meta.consensus.latency;

/**
 * Times how long one index takes to reach another that runs ahead of it, such as the applied index
 * the commit index. It follows one entry at a time, so work that hangs shows as well as work that
 * is slow.
 */
public final class LagTimer {
  private long awaitedIndex = -1;
  private long sinceNanos;
  private long longestNanos;
  private long lastBehindIndex;
  private long movedNanos;

  /** Call whenever either index may have changed. */
  public void observe(long aheadIndex, long behindIndex, long now) {
    if (behindIndex != lastBehindIndex) {
      lastBehindIndex = behindIndex;
      movedNanos = now;
    }
    // The index ahead falls when a log is truncated.
    if (awaitedIndex >= 0 && behindIndex >= Math.min(awaitedIndex, aheadIndex)) {
      longestNanos = Math.max(longestNanos, now - sinceNanos);
      awaitedIndex = -1;
    }
    if (awaitedIndex < 0 && behindIndex < aheadIndex) {
      awaitedIndex = aheadIndex;
      sinceNanos = now;
    }
  }

  /** How long the entry being followed has waited. */
  public long waitingNanos(long now) {
    return awaitedIndex < 0 ? 0 : now - sinceNanos;
  }

  /** How long work has waited while none at all was finished. A long queue alone gives little. */
  long stalledNanos(long now) {
    return Math.min(waitingNanos(now), now - movedNanos);
  }

  /** The longest wait since the last call, whether it has ended or not. */
  long takeLongest(long now) {
    long longest = Math.max(longestNanos, waitingNanos(now));
    longestNanos = 0;
    return longest;
  }
}
