package quarry.meta.consensus.check;

import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.wire.Incarnation;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;

/** What a voter's Raft state can tell a check. */
public interface ProbeTarget {
  /** The voter's term and incarnation now, or null while it takes no part in Raft. */
  @Nullable State probeState();

  /**
   * One voter's state at one moment.
   *
   * @param leadership present only for a leader that has committed an entry of its own term
   */
  record State(long term, Incarnation incarnation, @Nullable Leadership leadership) {}

  /** A leader's newest committed entry, and the membership by which it judges a quorum. */
  record Leadership(Position commit, Membership membership) {}
}
