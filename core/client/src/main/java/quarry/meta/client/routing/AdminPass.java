package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import quarry.meta.protocol.wire.LeaderTime;

/**
 * The pass that an operator's request carries, and when to ask with it. A new pass on the same
 * clock shows that the leader has taken up nobody meanwhile, and still waits for another caller.
 */
final class AdminPass {
  private static final long MIN_PAUSE_NANOS = MILLISECONDS.toNanos(2);

  /** Well below the time for which a leader keeps a caller's place in its line. */
  private static final long MAX_PAUSE_NANOS = MILLISECONDS.toNanos(32);

  private LeaderTime pass = LeaderTime.getDefaultInstance();
  private long receivedAt;
  private long pauseNanos;

  /** What the last reply asked for. It names no clock if that asked for nothing. */
  LeaderTime value() {
    return pass;
  }

  void replace(LeaderTime next, long now) {
    boolean isWaiting = next.getClock() != 0 && next.getClock() == pass.getClock();
    pauseNanos =
        isWaiting ? Math.max(MIN_PAUSE_NANOS, Math.min(2 * pauseNanos, MAX_PAUSE_NANOS)) : 0;
    receivedAt = now;
    pass = next;
  }

  boolean isPausing(long now) {
    return pauseNanos > 0 && now - receivedAt < pauseNanos;
  }
}
