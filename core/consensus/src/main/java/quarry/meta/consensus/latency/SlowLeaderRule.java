package quarry.meta.consensus.latency;

/**
 * The one rule by which a leader gives way: it adds up the delay that a clearly better voter would
 * have spared, and hands over once that outweighs a handover. Judged once a heartbeat, in one term.
 *
 * <p>A leader bears load that no follower does, so an overload can look like sickness. Its
 * successor must therefore show a spell of good service before it may give way in turn, and
 * slowness that follows the lead about moves it once.
 */
final class SlowLeaderRule {
  // All in heartbeats.

  /** No heartbeat adds more than its own length, so a shorter hiccup never moves the lead. */
  private static final int ENOUGH_DELAY = 12;

  /** Good service wipes out a heartbeat of delay in this many. */
  private static final int FORGETTING = 8;

  /** A new leader's code and caches are cold. */
  private static final int SETTLING = 40;

  /** Writes stand still during a handover, so one that failed is not tried again at once. */
  private static final int RETRY = 100;

  private static final int LEAST_PROOF = 100;
  private static final int MOST_PROOF = 3200;

  /** A lead that lasts fewer than this many proofs was short, and doubles the next proof. */
  private static final int PROOFS_IN_A_LONG_LEAD = 4;

  /** Ten minutes, after which even a leader that has never served well may try another. */
  private static final int LONGEST_HOLD = 12_000;

  private final long heartbeatNanos;
  private long age;
  private long calm;
  private long longestCalm;
  private long retryAtAge;
  private int proof;
  private long delayNanos;

  SlowLeaderRule(long heartbeatNanos) {
    this.heartbeatNanos = heartbeatNanos;
  }

  /** The last leader gave way, and asks for so many heartbeats of good service in a row. */
  void owe(int heartbeats) {
    proof = Math.clamp(heartbeats, proof, MOST_PROOF);
  }

  /** What to ask of a successor. */
  int nextProof() {
    boolean wasShort = age < (long) PROOFS_IN_A_LONG_LEAD * proof;
    return wasShort ? Math.min(2 * proof, MOST_PROOF) : LEAST_PROOF;
  }

  /**
   * Whether a hang in work that a leader's load can cause is to be blamed on this one. The work may
   * be what made the last leader give way, so until this one has served well, it gets as long as
   * its proof.
   */
  boolean isOwnFault(long stuckNanos) {
    long grace = longestCalm >= proof ? 0 : proof * heartbeatNanos;
    return Math.min(stuckNanos, age * heartbeatNanos) > grace;
  }

  /**
   * Returns whether to hand over now.
   *
   * @param hung whether some work has stopped altogether, which no overload explains
   */
  boolean shouldGiveWay(long ownNanos, long bestOtherNanos, boolean hung) {
    age++;
    boolean worse = VoterLatency.isClearlyLonger(ownNanos, bestOtherNanos);
    calm = worse ? 0 : calm + 1;
    longestCalm = Math.max(longestCalm, calm);
    boolean free = age > SETTLING && (longestCalm >= proof || age > LONGEST_HOLD);
    if (!worse) {
      delayNanos = Math.max(0, delayNanos - heartbeatNanos / FORGETTING);
    } else if (hung) {
      delayNanos = ENOUGH_DELAY * heartbeatNanos;
    } else if (free) {
      delayNanos += Math.min(ownNanos - bestOtherNanos, heartbeatNanos);
    }
    if (!worse || delayNanos < ENOUGH_DELAY * heartbeatNanos || age < retryAtAge) {
      return false;
    }
    delayNanos = 0;
    retryAtAge = age + RETRY;
    return true;
  }
}
