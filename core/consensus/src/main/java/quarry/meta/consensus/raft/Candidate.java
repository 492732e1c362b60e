package quarry.meta.consensus.raft;

/**
 * Asks for votes in a new term while its own vote is being saved, and leads only once it is. Votes
 * name the campaign, so none carries over to a second attempt at the same term after a crash.
 */
final class Candidate implements Role {
  private final VoterContext voter;
  private final Campaign campaign;
  private final RollCall rollCall;
  private final long timeoutNanos;
  private long giveUpAt;

  Candidate(VoterContext voter, RollCall rollCall) {
    this.voter = voter;
    this.rollCall = rollCall;
    voter.backoff().onNewTerm();
    voter.record().vote(voter.record().term() + 1, voter.id(), voter.record().startId());
    campaign = new Campaign(voter, false, Long.MAX_VALUE);
    long least = voter.backoff().nanos() / 2;
    timeoutNanos = least + voter.random().nextLong(least);
    giveUpAt = voter.now() + timeoutNanos;
  }

  Campaign campaign() {
    return campaign;
  }

  @Override
  public Role poll() {
    if (!voter.record().isSaved()) {
      giveUpAt = voter.now() + timeoutNanos;
    } else if (campaign.meets(rollCall) && campaign.passesEvidence()) {
      return lead(rollCall);
    } else if (campaign.hasMajority() && campaign.passesEvidence()) {
      return lead(RollCall.NONE);
    } else if (voter.now() >= giveUpAt) {
      return new PreCandidate(voter);
    }
    campaign.ask();
    return this;
  }

  private Role lead(RollCall called) {
    if (voter.log().membership().getChangeAnnounced()) {
      voter.record().noteWinning();
    }
    return voter.record().isSaved() ? new Leader(voter, called) : this;
  }

  @Override
  public long deadline() {
    return Math.min(giveUpAt, campaign.askAt());
  }
}
