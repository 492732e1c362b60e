package quarry.meta.consensus.raft;

/**
 * How long a voter gives an election. Each term that ends without a leader doubles that time, for
 * candidates and for those who vote alike, until a term outlasts the slowest vote that it needs. It
 * is kept across roles, since one impatient voter is enough to end everyone's term.
 */
final class ElectionBackoff {
  /** By default, about ten seconds: the longest that voters wait for a candidate that has died. */
  private static final int MAX_DOUBLINGS = 5;

  private final long firstNanos;
  private int doublings;
  private boolean isTermLeaderless;

  ElectionBackoff(long firstNanos) {
    this.firstNanos = firstNanos;
  }

  void onNewTerm() {
    if (isTermLeaderless) {
      doublings = Math.min(doublings + 1, MAX_DOUBLINGS);
    }
    isTermLeaderless = true;
  }

  /** This voter leads the current term, or has heard the one that does. */
  void onLeader() {
    doublings = 0;
    isTermLeaderless = false;
  }

  long nanos() {
    return firstNanos << doublings;
  }
}
