package quarry.meta.consensus.raft;

/**
 * Asks whether it could win before it disturbs anyone's term (Raft thesis, 9.6). It goes on asking
 * until it could, or hears a leader.
 */
final class PreCandidate implements Role {
  private final VoterContext voter;
  private final Campaign campaign;
  private long backedSince = Long.MAX_VALUE;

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
    if (!(campaign.hasMajority() || campaign.meets(rollCall)) || !campaign.passesEvidence()) {
      backedSince = Long.MAX_VALUE;
    } else if (!campaign.needsEvidence() || hasHeardEveryone()) {
      return new Candidate(voter, rollCall);
    }
    campaign.ask();
    return this;
  }

  /**
   * A member that has not backed this one gets time to send its proofs. If it has the longer log,
   * which may end in commits that nobody can prove, it also gets time to win.
   */
  private boolean hasHeardEveryone() {
    if (!campaign.hasHeardListeners()) {
      return false;
    }
    backedSince = Math.min(backedSince, voter.now());
    long patience = voter.options().dissentNanos() * (campaign.isRefused() ? 4 : 1);
    return campaign.isUnanimous() || voter.now() - backedSince >= patience;
  }

  @Override
  public long deadline() {
    return campaign.askAt();
  }
}
