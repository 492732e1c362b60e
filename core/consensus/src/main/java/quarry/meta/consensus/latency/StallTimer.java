package quarry.meta.consensus.latency;

/**
 * The measure of health: how long work that is owed has gone without progress. An answer is no
 * progress, work that is merely slow is no stall, and neither is having nothing to do.
 */
public final class StallTimer {
  private boolean owed;
  private long sinceNanos;

  /** Call whenever work may have become owed, or been finished. */
  public void setOwed(boolean isOwed, long now) {
    if (!owed) {
      sinceNanos = now;
    }
    owed = isOwed;
  }

  public void onProgress(long now) {
    sinceNanos = now;
  }

  public long stalledNanos(long now) {
    return owed ? now - sinceNanos : 0;
  }
}
