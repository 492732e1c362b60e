package quarry.meta.consensus.raft;

/**
 * Asks whether it could win before it disturbs anyone's term (Raft thesis, 9.6). It goes on asking
 * until it could, or hears a leader.
 */
final class PreCandidate implements Role {
  private final VoterContext voter;
  private final Campaign campaign;

  PreCandidate(VoterContext voter) {
    this.voter = voter;
    this.campaign = new Campaign(voter, true, voter.options().leaderTimeoutNanos());
  }

  Campaign campaign() {
    return campaign;
  }

  @Override
  public Role poll() {
    if (!voter.mayCampaign()) {
      return new Follower(voter);
    }
    RollCall rollCall = campaign.takeRoll();
    if ((campaign.hasMajority() || campaign.meets(rollCall)) && campaign.passesListeners()) {
      return new Candidate(voter, rollCall);
    }
    campaign.ask();
    return this;
  }

  @Override
  public long deadline() {
    return campaign.askAt();
  }
}
