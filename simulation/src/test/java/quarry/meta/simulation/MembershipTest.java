package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.status;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.raft.Verdict.Outcome;
import quarry.meta.simulation.cluster.Machine;

/** Adding and removing voters. */
class MembershipTest {
  @OnManySeeds
  void twoVotersAreReplacedUnderLoadOneOfThemTheLeader(long seed) {
    Story story = new Story(seed, 3, 1);
    story.workload.start();
    List<Machine> leaving = List.of(story.leader(), story.followers().getFirst());
    for (int i = 0; i < leaving.size(); i++) {
      story.addVoter(story.cluster.machine("v" + (4 + i)));
      story.removeVoter(leaving.get(i));

      assertThat(story.write()).isLessThan(200 * MILLIS);
    }
    assertThat(story.cluster.voters()).hasSize(3).doesNotContainAnyElementsOf(leaving);

    long term = story.term();
    story.world.runFor(3 * SECONDS);
    assertThat(story.term()).as("removed voters that go on running").isEqualTo(term);
    story.cluster.inService().forEach(story::read);
  }

  @OnManySeeds
  void aVoterThatNeverArrivesIsNeverCountedAndCanBeWithdrawn(long seed) {
    Story story = new Story(seed, 3, 0);
    Machine absent = story.cluster.machine("v4");
    story.ask(story.leader(), voter -> voter.addVoter(absent.peer()));
    story.await(() -> story.cluster.isMember(absent));
    story.followers().getFirst().cutPower();

    assertThat(story.acceptsWrite(story.leader())).isTrue();
    assertThat(story.cluster.voters()).doesNotContain(absent);
    story.removeVoter(absent);
  }

  @OnManySeeds
  void aJoiningMemberDoesNotCampaign(long seed) {
    Story story = new Story(seed, 3, 0);
    Machine joining = story.cluster.machine("v4");
    joining.start();
    story.ask(story.leader(), voter -> voter.addVoter(joining.peer()));
    story.await(() -> joining.disk().lastIndex() >= story.committed());
    story.cluster.voters().forEach(Machine::cutPower);
    story.world.runFor(2 * SECONDS);

    assertThat(status(joining).role()).isEqualTo("follower");
  }

  @OnManySeeds
  void aVoterThatHasNotHeardOfItsPromotionStillVotes(long seed) {
    Story story = new Story(seed, 3, 0);
    Machine leader = story.leader();
    Machine promoted = story.cluster.machine("v4");
    promoted.start();
    story.ask(leader, voter -> voter.addVoter(promoted.peer()));
    while (status(leader).membership().getMembers(3).getJoining()) {
      story.world.runFor(MILLIS / 10);
    }
    // The promotion is on its way, and finds the process dead.
    promoted.kill();
    story.await(() -> story.cluster.voters().contains(promoted));
    leader.cutPower();
    story.world.runFor(10 * MILLIS);
    promoted.start();
    story.world.runFor(100 * MILLIS);

    assertThat(status(promoted).membership().getMembers(3).getJoining()).isTrue();
    assertThat(story.write()).isLessThan(SECONDS);
  }

  @OnManySeeds
  void anIsolatedLeaderCannotShrinkTheClusterToItself(long seed) {
    Story story = new Story(seed, 3, 0);
    Machine leader = story.leader();
    List<Machine> others = story.followers();
    story.isolate(List.of(leader));

    assertThat(others.stream().map(other -> remove(story, leader, other.id())))
        .containsExactly(Outcome.ACCEPTED, Outcome.BUSY);
    assertThat(story.acceptsWrite(leader)).isFalse();
    story.write();
    story.heal();
    story.read(leader);
    assertThat(status(leader).membership().getMembersCount()).isEqualTo(3);
  }

  @OnManySeeds
  void aNewVoterThatAloneHoldsItsOwnRemovalStillCampaigns(long seed) {
    Story story = new Story(seed, 1, 0);
    Machine founder = story.leader();
    Machine added = story.cluster.machine("v2");
    story.addVoter(added);
    story.ask(founder, voter -> voter.transferLeadership(added.id()));
    story.await(() -> story.cluster.leaders().equals(List.of(Story.node(added))));
    story.cut(added, founder);
    remove(story, added, added.id());
    story.await(() -> added.disk().lastIndex() > founder.disk().lastIndex());
    added.kill();
    story.heal();
    added.start();

    assertThat(story.write()).isLessThan(2 * SECONDS);
    assertThat(story.cluster.voters()).containsExactly(founder);
  }

  @Test
  void changesThatMakeNoSenseOrWouldStopTheClusterAreRefused() {
    Story story = new Story(1, 3, 0);
    Machine leader = story.leader();
    Machine up = story.followers().getFirst();
    story.followers().getLast().cutPower();
    story.world.runFor(SECONDS);

    assertThat(remove(story, leader, up.id())).isEqualTo(Outcome.REFUSED);
    assertThat(remove(story, up, leader.id())).isEqualTo(Outcome.NOT_LEADER);
    assertThat(List.of(new Peer(up.id(), "v4"), new Peer("v4", up.id()), new Peer("", "v4")))
        .extracting(peer -> story.ask(leader, voter -> voter.addVoter(peer)).outcome())
        .containsOnly(Outcome.REFUSED);
    assertThat(status(leader).lastIndex()).isEqualTo(story.committed());
  }

  @Test
  void theLastVoterCannotBeRemoved() {
    Story story = new Story(1, 1, 0);

    assertThat(remove(story, story.leader(), "v1")).isEqualTo(Outcome.REFUSED);
  }

  private static Outcome remove(Story story, Machine at, String id) {
    return story.ask(at, voter -> voter.removeVoter(id)).outcome();
  }
}
