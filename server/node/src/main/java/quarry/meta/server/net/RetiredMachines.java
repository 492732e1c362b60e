package quarry.meta.server.net;

import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.raft.Memberships;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Membership;

/**
 * Keeps the machine that a voter has moved from, and which still has its configuration, from taking
 * the voter's place again. Its empty folder cannot tell it of the move, so the other voters refuse
 * it. Thread-safe.
 */
public final class RetiredMachines {
  private volatile Membership membership = Membership.getDefaultInstance();
  private volatile boolean mayBeRetired;

  /**
   * Takes what this voter found at its start, and whether its data or an operator vouches for it.
   */
  public void onStart(Membership stored, boolean vouchedFor) {
    membership = stored;
    mayBeRetired = !vouchedFor;
  }

  public void onStatus(Membership newest, boolean verified) {
    membership = newest;
    if (verified) {
      mayBeRetired = false;
    }
  }

  /**
   * What this node says of itself. A verified voter is admitted even by one that missed its move.
   */
  boolean mayBeRetired() {
    return mayBeRetired;
  }

  /** Returns why a voter that may be retired is refused, or null. */
  @Nullable String objectionTo(Peer voter) {
    Member member = Memberships.find(membership, voter.id());
    if (member == null
        || member.getAddress().equals(voter.address())
        || !member.getFormerAddressesList().contains(voter.address())) {
      return null;
    }
    return "%s has moved from %s to %s. Stop it at the old address; or, to move it back, start it there once with --moved"
        .formatted(voter.id(), voter.address(), member.getAddress());
  }
}
