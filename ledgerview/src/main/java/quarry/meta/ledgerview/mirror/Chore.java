package quarry.meta.ledgerview.mirror;

/**
 * When to repeat something that blocks in the database. The rest counts from the end of each run,
 * and grows with its length, so a slow database always leaves time for the other work.
 *
 * <p>Its owner is told the time only when it is polled. So a run counts as lasting until the next
 * poll, which it asks for at once. For one thread.
 */
public final class Chore {
  /** A run may have taken long for a passing reason, such as a pause of the process. */
  private static final long MAX_REST_MS = 10_000;

  private final long restMs;
  private final int restFactor;
  private long dueMs = Long.MIN_VALUE;
  private boolean isRunning;

  /**
   * Makes one that is due.
   *
   * @param restMs the shortest rest
   * @param restFactor a rest is at least so many times as long as the run before it
   */
  public Chore(long restMs, int restFactor) {
    this.restMs = restMs;
    this.restFactor = restFactor;
  }

  /** A check of the database, which gets at most a fifth of its thread's time. */
  public static Chore check(long restMs) {
    return new Chore(restMs, 4);
  }

  /** Call it once in each poll. If it returns true, the caller makes a run. */
  public boolean begins(long nowMs) {
    if (!isDue(nowMs)) {
      return false;
    }
    begin(nowMs);
    return true;
  }

  /** As {@link #begins}, for a caller that decides later in the poll whether to {@link #begin}. */
  public boolean isDue(long nowMs) {
    if (isRunning) {
      isRunning = false;
      dueMs = nowMs + Math.max(restMs, Math.min(MAX_REST_MS, restFactor * (nowMs - dueMs)));
    }
    return nowMs >= dueMs;
  }

  public void begin(long nowMs) {
    isRunning = true;
    dueMs = nowMs;
  }

  /** The time of the next poll that it needs. */
  public long dueMs() {
    return dueMs;
  }

  public void setDue(long atMs) {
    isRunning = false;
    dueMs = atMs;
  }
}
