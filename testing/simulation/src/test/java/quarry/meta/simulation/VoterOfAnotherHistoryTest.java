package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.LoneVoter.sentBy;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.Story.status;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.consensus.HashChain;
import quarry.meta.consensus.wire.Append;
import quarry.meta.consensus.wire.Entry;
import quarry.meta.consensus.wire.History;
import quarry.meta.consensus.wire.Membership;
import quarry.meta.consensus.wire.Position;
import quarry.meta.consensus.wire.RaftMessage;
import quarry.meta.consensus.wire.VoteRequest;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.simulation.cluster.Cluster;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Setup;
import quarry.meta.simulation.disk.DiskImage;
import quarry.meta.simulation.world.World;

/** The voters are created twice under one cluster id, and no store has flushed either history. */
class VoterOfAnotherHistoryTest {
  private static final Setup SETUP = Setup.plain(3, 0).withCatchUp(1 << 20, 4_000, 1_000_000);
  private static final long HISTORY = 7;

  @OnManySeeds
  void itLeavesRunningVotersAlone(long seed) {
    Story story = new Story(seed, SETUP);
    Machine returned = story.cluster.machine("v3");
    returned.cutPower();
    story.write();
    long term = story.term();
    DiskImage earlier = diskOfEarlierHistory(seed);
    returned.disk().restore(earlier);
    long lastIndex = returned.disk().lastIndex();
    returned.start();
    story.world.runFor(5 * SECONDS);

    story.write();
    assertThat(story.term()).isEqualTo(term);
    assertThat(node(returned).replica().holdsOtherHistory()).isTrue();
    assertThat(returned.disk().lastIndex()).isEqualTo(lastIndex);
  }

  @OnManySeeds
  void itWinsNoRollCallAfterAPowerCut(long seed) {
    Story story = new Story(seed, SETUP);
    story.write();
    story.cluster.voters().forEach(Machine::cutPower);
    Machine returned = story.cluster.machine("v3");
    returned.disk().restore(diskOfEarlierHistory(seed));
    story.cluster.voters().forEach(Machine::start);
    story.world.runFor(5 * SECONDS);
    assertThat(story.cluster.leaders()).isEmpty();

    returned.kill();
    returned.disk().wipe();
    returned.start();
    story.write();
    story.read(returned);
  }

  @OnManySeeds
  void itDoesNotTakeOverVotersThatWereJustCreated(long seed) {
    Cluster cluster = new Cluster(new World(seed, null), SETUP, FormatLevel.NEWEST);
    Machine leftOut = cluster.machine("v3");
    leftOut.cutPower();
    leftOut.disk().restore(diskOfEarlierHistory(seed));
    leftOut.start();
    cluster.world().runFor(5 * SECONDS);

    assertThat(cluster.leaders()).isEmpty();
    assertThat(cluster.voters())
        .allSatisfy(
            voter -> assertThat(status(voter).obstacle()).contains("created or restored again"));
  }

  /**
   * With --trust-disk, a first commit does not wait for every founder to store it. A disk on which
   * release 0.2.0 was killed knows of no commit, whatever it has acknowledged.
   */
  @ParameterizedTest
  @CsvSource({
    "'', 1, true",
    "' created again', 1, false",
    "'', 0, true",
    "' created again', 0, false"
  })
  void aBlankVoterCountsAsLostOnlyIfItIsNotTheDiskThatWasNamed(
      String suffix, long commit, boolean elected) {
    LoneVoter voter = new LoneVoter();
    voter.append(1, voter.log.last(), commit, founding(voter, HISTORY));
    // A roll call first waits a second for listeners.
    voter.runFor(1400);
    for (int round = 0; round < 2; round++) {
      for (String id : List.of("v2", "v3")) {
        RaftMessage.Builder grant = voter.grant(id + " restarted");
        grant
            .getSenderBuilder()
            .setVerified(false)
            .addBlankStartIds(ByteString.copyFromUtf8(id + suffix));
        voter.receive(id, grant);
      }
    }

    assertThat(voter.raft.isLeader()).isEqualTo(elected);
  }

  @Test
  void aBlankVoterThatRestartsStillShowsTheStartIdThatMayHaveBeenNamed() {
    LoneVoter first = new LoneVoter();
    ByteString named = first.raft.incarnation().getStartId();

    LoneVoter second = first.restarted();

    assertThat(second.raft.incarnation().getStartId()).isNotEqualTo(named);
    assertThat(second.raft.incarnation().getBlankStartIdsList()).contains(named);
  }

  @Test
  void aFollowerKeepsACommittedHistoryBeforeItAcknowledgesAWrite() {
    LoneVoter voter = new LoneVoter();
    voter.append(1, voter.log.last(), 0, founding(voter, HISTORY));
    assertThat(voter.raft.keptHistory()).as("not yet committed").isNull();

    voter.store.stall(100 * MILLIS);
    Entry write = HashChain.next(voter.log.last(), 1, Entry.Kind.DATA, ByteString.EMPTY);
    voter.append(1, voter.log.last(), 1, write);
    assertThat(voter.last("v2", RaftMessage::hasAck).getAck().getDurable()).isEqualTo(1);
    voter.runFor(150);
    assertThat(voter.last("v2", RaftMessage::hasAck).getAck().getDurable()).isEqualTo(2);
  }

  @Test
  void aLeaderKeepsACommittedHistoryBeforeItCommitsAWrite() {
    LoneVoter voter = LoneVoter.verified();
    voter.append(1, voter.log.last(), 1, founding(voter, HISTORY));
    voter.campaign();
    voter.receive("v2", voter.grant("v2"));
    long barrier = voter.log.last().getIndex();
    voter.store.stall(100 * MILLIS);
    voter.receive("v2", voter.ack("v2", "v2", barrier));
    voter.run(() -> voter.raft.propose(ByteString.EMPTY));
    voter.receive("v2", voter.ack("v2", "v2", barrier + 1));

    assertThat(voter.raft.commitIndex()).isEqualTo(barrier);
    voter.runFor(150);
    assertThat(voter.raft.commitIndex()).isEqualTo(barrier + 1);
  }

  /** As from a disk on which release 0.2.0 was killed, which does not know what was committed. */
  @Test
  void aLogThatLacksTheKeptHistoryGetsNoVoteAndIsNotFollowed() {
    LoneVoter voter = new LoneVoter();
    voter.append(1, voter.log.last(), 1, founding(voter, HISTORY));
    voter.runFor(400);
    Position held = voter.log.last();
    RaftMessage.Builder other = sentBy("v3", 9);
    other.getSenderBuilder().setLoggedHistory(HISTORY + 1);

    Position longer = Position.newBuilder().setIndex(99).setTerm(9).build();
    voter.receive("v3", other.setVoteRequest(VoteRequest.newBuilder().setLast(longer)));
    Entry barrier =
        HashChain.next(Position.getDefaultInstance(), 9, Entry.Kind.BARRIER, ByteString.EMPTY);
    voter.receive("v3", other.setAppend(Append.newBuilder().addEntries(barrier)));

    assertThat(voter.last("v3", RaftMessage::hasVote).getVote().getGranted()).isFalse();
    assertThat(voter.raft.term()).isEqualTo(1);
    assertThat(voter.log.last()).isEqualTo(held);
  }

  @Test
  void aHistoryThatWasNeverCommittedGivesWayToTheNextLeaders() {
    LoneVoter voter = new LoneVoter();
    Position empty = voter.log.last();
    Entry first = founding(voter, HISTORY);
    Entry second =
        HashChain.next(empty, 2, Entry.Kind.MEMBERSHIP, founding(voter, HISTORY + 1).getPayload());
    voter.append(1, empty, 0, first);
    voter.append(2, empty, 1, second);

    assertThat(voter.raft.keptHistory()).extracting(History::getId).isEqualTo(HISTORY + 1);
  }

  private static Entry founding(LoneVoter voter, long historyId) {
    Membership.Builder membership =
        HashChain.membershipOf(voter.naming(1, voter.raft.incarnation().getStartId())).toBuilder();
    membership.setIndex(voter.log.last().getIndex() + 1).getHistoryBuilder().setId(historyId);
    return HashChain.next(
        voter.log.last(), 1, Entry.Kind.MEMBERSHIP, membership.build().toByteString());
  }

  /** Its log ends in a higher term and at a higher index than any of the later history. */
  private static DiskImage diskOfEarlierHistory(long seed) {
    Story earlier = new Story(~seed, SETUP);
    while (earlier.term() < 8) {
      Machine leader = earlier.leader();
      leader.kill();
      earlier.write();
      leader.start();
      earlier.read(leader);
    }
    Machine voter = earlier.cluster.machine("v3");
    earlier.write();
    earlier.read(voter);
    voter.cutPower();
    return voter.disk().copy();
  }
}
