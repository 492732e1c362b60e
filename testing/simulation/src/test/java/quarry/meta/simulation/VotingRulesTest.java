package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.LoneVoter.sentBy;
import static quarry.meta.simulation.world.World.MILLIS;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.wire.Incarnation;
import quarry.meta.consensus.wire.RaftMessage;
import quarry.meta.consensus.wire.VoteRequest;

/** Rules of elections and verification whose breach needs more bad luck than random runs have. */
class VotingRulesTest {
  @Test
  void aVoteIsForOneStartOfTheCandidate() {
    LoneVoter voter = LoneVoter.verified();

    assertThat(askForVote(voter, "v3")).isTrue();
    assertThat(askForVote(voter, "v3")).isTrue();
    assertThat(askForVote(voter, "v3 rolled back")).isFalse();
  }

  @Test
  void aVoteThatAnswersAnEarlierStartIsDropped() {
    LoneVoter voter = LoneVoter.verified();
    voter.campaign();
    voter.receive("v2", voter.grant("v2").setAskerStartId(ByteString.copyFromUtf8("earlier")));

    assertThat(voter.raft.isLeader()).isFalse();
    voter.receive("v2", voter.grant("v2"));
    assertThat(voter.raft.isLeader()).isTrue();
  }

  @Test
  void aPreVoteIsNoVote() {
    LoneVoter voter = LoneVoter.verified();
    voter.runFor(400);
    RaftMessage.Builder preVote = voter.grant("v2");
    voter.receive("v2", preVote);
    voter.receive("v2", preVote);

    assertThat(voter.raft.term()).isEqualTo(2);
    assertThat(voter.raft.isLeader()).isFalse();
  }

  @Test
  void aVoteCountsOnlyUnderTheStartIdThatTheLogNames() {
    LoneVoter voter = LoneVoter.verified();
    voter.campaign();
    voter.receive("v2", voter.grant("v2 before"));

    assertThat(voter.raft.isLeader()).isFalse();
  }

  @Test
  void aCandidateLeadsOnlyOnceItsOwnVoteIsSaved() {
    LoneVoter voter = LoneVoter.verified();
    voter.store.stall(600 * MILLIS);
    voter.campaign();
    voter.receive("v2", voter.grant("v2"));

    assertThat(voter.raft.isLeader()).isFalse();
    voter.runFor(300);
    assertThat(voter.raft.isLeader()).isTrue();
  }

  @Test
  void aVoterIsVerifiedOnceTheEntryThatNamesItIsCommitted() {
    LoneVoter voter = new LoneVoter();
    voter.append(1, voter.log.last(), 0, voter.naming(1, voter.raft.incarnation().getStartId()));

    assertThat(voter.raft.incarnation().getVerified()).isFalse();
    voter.append(1, voter.log.last(), 1);
    assertThat(voter.raft.incarnation().getVerified()).isTrue();
  }

  @Test
  void aVoterIsVerifiedOnceTheEntryThatNamesItIsOnItsDisk() {
    LoneVoter voter = new LoneVoter();
    voter.log.stall(100 * MILLIS);
    voter.append(1, voter.log.last(), 1, voter.naming(1, voter.raft.incarnation().getStartId()));

    assertThat(voter.raft.incarnation().getVerified()).isFalse();
    voter.runFor(100);
    assertThat(voter.raft.incarnation().getVerified()).isTrue();
  }

  @Test
  void aVoterThatIsSupersededStartsAgainUnverified() {
    LoneVoter voter = LoneVoter.verified();
    Incarnation before = voter.raft.incarnation();
    voter.append(1, voter.log.last(), 1, voter.naming(1, ByteString.copyFromUtf8("a clone")));

    assertThat(before.getVerified()).isTrue();
    assertThat(voter.raft.incarnation().getVerified()).isFalse();
    assertThat(voter.raft.incarnation().getStartId()).isNotEqualTo(before.getStartId());
  }

  private static boolean askForVote(LoneVoter voter, String startId) {
    voter.receive(
        "v3",
        sentBy(startId, 2).setVoteRequest(VoteRequest.newBuilder().setLast(voter.log.last())));
    return voter.last("v3", RaftMessage::hasVote).getVote().getGranted();
  }
}
