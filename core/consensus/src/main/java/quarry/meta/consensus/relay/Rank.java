package quarry.meta.consensus.relay;

/**
 * What keeps the tree free of loops: every listener's rank is below its parent's, and no rank falls
 * while its process lives. A node raises its rank only to take a child, and only to less than a
 * rank that its parent has reported. For more it must ask, and so on up to a voter, which outranks
 * all.
 *
 * <p>So a node that reports a higher rank than this one's is not below it, however old the report,
 * and whoever else is moving.
 */
final class Rank {
  static final long OF_VOTER = Long.MAX_VALUE;

  private long own;
  private long wanted;

  long own() {
    return own;
  }

  /** What a parent must exceed for this node to outrank all its children. */
  long wanted() {
    return wanted;
  }

  /** Rises as far towards what the children need as the parent's rank allows. */
  void raise(long needed, long parentRank) {
    wanted = Math.max(own, needed);
    own = Math.max(own, Math.min(wanted, parentRank - 1));
  }
}
