package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.world.World.MILLIS;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.raft.AdminResult;
import quarry.meta.consensus.wire.Append;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.Member;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.RaftMessage;

/** What a leader sends and commits, and what a follower takes and acknowledges. */
class ReplicationRulesTest {
  private static final ByteString PAYLOAD = ByteString.copyFrom(new byte[300]);

  @Test
  void anEntryOfAnEarlierTermIsNotCommittedByCountingCopies() {
    LoneVoter voter = LoneVoter.verified();
    voter.append(1, voter.log.last(), 1, data(voter.log.last(), 1));
    voter.campaign();
    voter.receive("v2", voter.grant("v2"));
    voter.receive("v2", voter.ack("v2", "v2", 2));

    assertThat(voter.raft.commitIndex()).isEqualTo(1);
    voter.receive("v2", voter.ack("v2", "v2", 3));
    assertThat(voter.raft.commitIndex()).isEqualTo(3);
  }

  @Test
  void theMembershipDoesNotChangeBeforeTheLeadersFirstCommit() {
    LoneVoter voter = LoneVoter.leading();
    voter.receive("v2", voter.ack("v2", "v2", 1));

    assertThat(voter.raft.removeVoter("v3").outcome()).isEqualTo(AdminResult.Outcome.BUSY);
    voter.receive("v2", voter.ack("v2", "v2", 2));
    assertThat(voter.raft.removeVoter("v3").outcome()).isEqualTo(AdminResult.Outcome.PENDING);
  }

  @Test
  void aLeaderSendsBeforeItsOwnSyncAndAnnouncesACommitAtOnce() {
    LoneVoter voter = LoneVoter.leading();
    List.of("v2", "v3").forEach(id -> voter.receive(id, voter.ack(id, id, 2)));
    voter.log.stall(500 * MILLIS);
    voter.run(() -> voter.raft.propose(PAYLOAD));

    assertThat(voter.last("v2", RaftMessage::hasAppend).getAppend().getEntriesList()).hasSize(1);
    voter.receive("v2", voter.ack("v2", "v2", 3));
    assertThat(voter.raft.commitIndex()).isEqualTo(2);
    voter.receive("v3", voter.ack("v3", "v3", 3));
    assertThat(voter.last("v2", RaftMessage::hasAppend).getAppend().getCommit()).isEqualTo(3);
  }

  @Test
  void appendsArePipelinedWithinABoundedWindow() {
    LoneVoter voter = LoneVoter.leading();
    voter.receive("v2", voter.ack("v2", "v2", 2));
    voter.run(() -> IntStream.range(0, 100).forEach(_ -> voter.raft.propose(PAYLOAD)));
    voter.runFor(200);
    List<Append> unanswered = appendsWithEntries(voter);

    assertThat(unanswered).hasSizeGreaterThan(3);
    assertThat(unanswered.stream().mapToInt(Append::getSerializedSize).sum())
        .isBetween(
            LoneVoter.MAX_IN_FLIGHT_BYTES,
            LoneVoter.MAX_IN_FLIGHT_BYTES + 2 * LoneVoter.MAX_APPEND_BYTES);
    long firstEnd = unanswered.getFirst().getEntriesList().getLast().getIndex();
    voter.receive("v2", voter.ack("v2", "v2", firstEnd));
    assertThat(appendsWithEntries(voter)).hasSize(unanswered.size() + 1);
  }

  @Test
  void aFollowersNewStartOwesNothingToItsOldAcknowledgements() {
    LoneVoter voter = LoneVoter.leading();
    voter.receive("v2", voter.ack("v2", "v2", 2));
    voter.runFor(60);
    voter.receive("v2", voter.ack("v2", "v2 wiped", 0));

    assertThat(voter.raft.status().followers().getFirst().durableIndex()).isZero();
  }

  @Test
  void aLateReplyDoesNotBringBackAFollowersEarlierStart() {
    LoneVoter voter = LoneVoter.leading();
    RaftMessage.Builder late = voter.ack("v2", "v2", 2);
    RaftMessage.Builder wiped = voter.ack("v2", "v2 wiped", 0);
    wiped.getSenderBuilder().setVerified(false);
    voter.receive("v2", wiped);
    voter.receive("v2", late);

    assertThat(voter.raft.membership().getMembers(1).getStartId().toStringUtf8())
        .isEqualTo("v2 wiped");
    assertThat(voter.raft.commitIndex()).isEqualTo(1);
  }

  @Test
  void aLateReplyFromBeforeARemovalDoesNotMoveTheVoterBackToItsOldAddress() {
    LoneVoter voter = LoneVoter.leading();
    acknowledgeAll(voter, "v2", "v3");
    voter.runFor(500);
    RaftMessage.Builder late = voter.ack("v3", "v3", voter.log.last().getIndex());
    late.getSenderBuilder().setRunId(7).setAddress("v3");
    late.getAckBuilder()
        .setSerial(voter.last("v3", RaftMessage::hasHeartbeat).getHeartbeat().getSerial());
    acknowledgeAll(voter, "v2", "v3");
    voter.run(() -> voter.raft.removeVoter("v3"));
    IntStream.range(0, 2).forEach(_ -> acknowledgeAll(voter, "v2"));
    voter.run(() -> voter.raft.addVoter(new Peer("v3", "elsewhere")));
    IntStream.range(0, 5).forEach(_ -> acknowledgeAll(voter, "v2", "v3"));
    Member returned = voter.raft.membership().getMembers(2);
    assertThat(returned.getJoining()).isFalse();
    assertThat(returned.getAddress()).isEqualTo("elsewhere");

    voter.receive("v3", late);

    assertThat(voter.raft.membership().getMembers(2)).isEqualTo(returned);
  }

  @Test
  void aVerifiedStartThatTheLogHasSupersededIsNotNamedAgain() {
    LoneVoter voter = LoneVoter.leading();
    voter.receive("v2", voter.ack("v2", "v2 left behind", 2));

    assertThat(voter.raft.membership().getMembers(1).getStartId().toStringUtf8()).isEqualTo("v2");
    assertThat(voter.raft.commitIndex()).isEqualTo(1);
  }

  @Test
  void anEntryThatBreaksTheHashChainIsNotTaken() {
    LoneVoter voter = LoneVoter.verified();
    Entry good = data(voter.log.last(), 1);
    Entry flipped =
        data(HashChain.positionOf(good), 1).toBuilder().setPayload(PAYLOAD.substring(1)).build();
    voter.append(1, voter.log.last(), 3, good, flipped);

    assertThat(voter.log.last()).isEqualTo(HashChain.positionOf(good));
    assertThat(voter.raft.commitIndex()).isEqualTo(2);
  }

  @Test
  void aSyncThatBeganBeforeATruncationDoesNotCoverTheNewEntries() {
    LoneVoter voter = LoneVoter.verified();
    Position fork = voter.log.last();
    voter.log.stall(50 * MILLIS);
    voter.append(1, fork, 1, data(fork, 1));
    voter.append(2, fork, 1, data(fork, 2));
    voter.log.stall(150 * MILLIS);
    voter.runFor(100);

    assertThat(voter.last("v2", RaftMessage::hasAck).getAck().getDurable()).isEqualTo(1);
    voter.runFor(100);
    assertThat(voter.last("v2", RaftMessage::hasAck).getAck().getDurable()).isEqualTo(2);
  }

  @Test
  void aCommittedEntryIsNeverReplaced() {
    LoneVoter voter = LoneVoter.verified();
    Position committed = voter.log.last();
    voter.append(2, Position.getDefaultInstance(), 1, data(Position.getDefaultInstance(), 2));

    assertThat(voter.log.last()).isEqualTo(committed);
    assertThat(voter.last("v2", RaftMessage::hasAck).getTerm()).isEqualTo(1);
  }

  private static void acknowledgeAll(LoneVoter voter, String... ids) {
    for (String id : ids) {
      voter.receive(id, voter.ack(id, id, voter.log.last().getIndex()));
    }
  }

  private static List<Append> appendsWithEntries(LoneVoter voter) {
    return voter.all("v2", message -> message.getAppend().getEntriesCount() > 0).stream()
        .map(RaftMessage::getAppend)
        .toList();
  }

  private static Entry data(Position previous, long term) {
    return HashChain.next(previous, term, Entry.Kind.DATA, PAYLOAD);
  }
}
