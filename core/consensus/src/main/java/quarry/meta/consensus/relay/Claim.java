package quarry.meta.consensus.relay;

import java.util.Comparator;
import quarry.meta.consensus.wire.Follow;
import quarry.meta.consensus.wire.NodeInfo;

/**
 * A listener's claim to a place at a full parent. Width comes first, since a wide listener near the
 * voters lifts many others, and a subtree's size only follows from where its root has been.
 *
 * @param width how many children it would feed, or zero if it does not say
 * @param subtreeSize it and all below it
 */
record Claim(int width, int subtreeSize) {
  /** Stands for no child, and cannot be displaced. */
  static final Claim NONE = new Claim(0, 0);

  static final Comparator<Claim> WEAKEST_FIRST =
      Comparator.comparingInt(Claim::width).thenComparingInt(Claim::subtreeSize);

  static Claim of(Follow follow) {
    return new Claim(follow.getWidth(), Math.max(1, follow.getSubtreeSize()));
  }

  static Claim weakestAt(NodeInfo parent) {
    return new Claim(parent.getNarrowestChild(), parent.getSmallestSubtree());
  }

  boolean isNarrowerThan(int otherWidth) {
    return width > 0 && width < otherWidth;
  }

  /**
   * Width wins a place only for an asker that is moving up from a working parent. One that has just
   * started may be unable to feed anyone for minutes. Size wins only for one that has to move, or
   * each try for a better place would set off a chain of moves.
   */
  boolean yieldsTo(Follow asker) {
    Claim other = of(asker);
    return asker.getBelowDepth() > 0
        ? isNarrowerThan(other.width)
        : subtreeSize > 0 && other.subtreeSize > 2 * subtreeSize && !other.isNarrowerThan(width);
  }
}
