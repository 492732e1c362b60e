package quarry.meta.consensus.relay;

import java.util.List;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.wire.Follow;
import quarry.meta.consensus.wire.NodeInfo;

/** What a parent remembers of one child. Owned by {@link Children}. */
final class Child {
  final Peer peer;

  /** A voter that is spooling. It takes no listener's place, and is not part of the subtree. */
  final boolean voter;

  ChildFeed feed;
  Follow lastFollow;
  long heardNanos;

  /** Has been asked to find another parent, and no longer counts against the limit. */
  boolean displaced;

  /** The parent's rank as last reported to it, or zero while it waits to be outranked. */
  long toldRank;

  /** The child first, then all below it, as last reported. */
  List<NodeInfo> subtree;

  Child(Peer peer, boolean voter, ChildFeed feed, Follow follow, NodeInfo presumed) {
    this.peer = peer;
    this.voter = voter;
    this.feed = feed;
    this.lastFollow = follow;
    this.subtree = List.of(presumed);
  }

  /** Until then it has a place, but hears nothing. */
  boolean isAccepted() {
    return toldRank > 0;
  }

  /** Whether the parent has now reached the rank that this child is waiting for. */
  boolean awaits(long rank) {
    return toldRank <= lastFollow.getRank() && lastFollow.getRank() < rank;
  }

  /** Whether neither it nor any node below it has yet caught up, as far as they have reported. */
  boolean isOnlyFilling() {
    return subtree.stream()
        .allMatch(
            info ->
                info.getCatchingUp() || info.getNeedsLogAfter() > 0 || info.getAppliedIndex() == 0);
  }

  boolean isPaced() {
    return lastFollow.getPaceMicros() != 0;
  }

  boolean holdsPlace() {
    return !voter && !displaced;
  }

  int subtreeSize() {
    return claim().subtreeSize();
  }

  Claim claim() {
    return Claim.of(lastFollow);
  }
}
