package quarry.meta.consensus.raft;

/**
 * Asks whether it could win before it disturbs anyone's term (Raft thesis, 9.6). It goes on asking
 * until it could, or hears a leader.
 */
final class PreCandidate implements Role {
  private final Voter voter;
  private final Canvass canvass;
  private final int failedElections;

  PreCandidate(Voter voter, int failedElections) {
    this.voter = voter;
    this.failedElections = failedElections;
    this.canvass = new Canvass(voter, true, voter.options().loyaltyNanos());
  }

  Canvass canvass() {
    return canvass;
  }

  @Override
  public Role poll() {
    if (!voter.mayCampaign()) {
      return new Follower(voter);
    }
    if (canvass.isWon()) {
      return new Candidate(voter, failedElections);
    }
    canvass.ask();
    return this;
  }

  @Override
  public long deadline() {
    return canvass.askAt();
  }
}
