package quarry.meta.consensus.raft;

/**
 * What a voter is doing in its current term. The legal changes are:
 *
 * <pre>
 * Follower     to PreCandidate  its leader is silent or disconnected
 * Follower     to Candidate     its leader hands over
 * PreCandidate to Candidate     a quorum would vote for it
 * Candidate    to Leader        a quorum voted for it
 * Candidate    to PreCandidate  the election timed out
 * Leader       to Follower      it has lost its quorum
 * any          to Follower      it hears a later term, or this term's leader, or grants a vote
 * </pre>
 */
sealed interface Role permits Follower, PreCandidate, Candidate, Leader {
  /** Runs timers and sends what is due. Returns the role to go on in, which is polled next. */
  Role poll();

  /** When to poll again, on the {@link AwakeClock}. */
  long deadline();
}
