package quarry.meta.consensus.raft;

/**
 * Asks for votes in a new term while its own vote is being saved, and leads only once it is. Votes
 * name the campaign, so none carries over to a second attempt at the same term after a crash.
 */
final class Candidate implements Role {
  /** Each failed election doubles the next one's time, up to 16-fold, to outlast slow disks. */
  private static final int MAX_DOUBLINGS = 4;

  private final Voter voter;
  private final Canvass canvass;
  private final int failedElections;
  private final long timeoutNanos;
  private long giveUpAt;

  Candidate(Voter voter, int failedElections) {
    this.voter = voter;
    this.failedElections = failedElections;
    voter.record().vote(voter.record().term() + 1, voter.id(), voter.record().startId());
    canvass = new Canvass(voter, false, Long.MAX_VALUE);
    long least = (voter.options().electionNanos() / 2) << failedElections;
    timeoutNanos = least + voter.random().nextLong(least);
    giveUpAt = voter.now() + timeoutNanos;
  }

  Canvass canvass() {
    return canvass;
  }

  @Override
  public Role poll() {
    if (!voter.record().isSaved()) {
      giveUpAt = voter.now() + timeoutNanos;
    } else if (canvass.isWon()) {
      return new Leader(voter);
    } else if (voter.now() >= giveUpAt) {
      return new PreCandidate(voter, Math.min(failedElections + 1, MAX_DOUBLINGS));
    }
    canvass.ask();
    return this;
  }

  @Override
  public long deadline() {
    return Math.min(giveUpAt, canvass.askAt());
  }
}
