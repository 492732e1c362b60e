package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import quarry.meta.consensus.raft.AdminResult;
import quarry.meta.consensus.raft.AdminResult.Outcome;
import quarry.meta.simulation.check.History;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.load.Requests;

/** When leaders must change, how soon, and when they must not. All times are simulated. */
class LeadershipTest {
  @OnManySeeds
  void writesResumeWithinATenthOfASecondOfALeadersDeath(long seed) {
    Story story = new Story(seed, 5, 0);
    story.leader().kill();

    assertThat(story.write()).isLessThan(100 * MILLIS);
  }

  @OnManySeeds
  void writesResumeWithinHalfASecondOfALeadersPause(long seed) {
    Story story = new Story(seed, 5, 0);
    story.workload.start();
    story.world.runFor(story.world.dice().around(200 * MILLIS));
    node(story.leader()).process().pause(10 * SECONDS, false);

    assertThat(story.write()).isLessThan(500 * MILLIS);
  }

  @OnManySeeds
  void aLeaderCutOffWithEveryListenerServesNothingAndIsReplaced(long seed) {
    Story story = new Story(seed, 3, 2);
    Machine old = story.leader();
    List<Machine> side = List.of(old, story.cluster.machine("l1"), story.cluster.machine("l2"));
    story.isolate(side);

    assertThat(story.write()).isLessThan(500 * MILLIS);
    assertThat(node(old).isLeading()).isTrue();
    assertThat(side).noneMatch(story::servesRead);
    assertThat(story.acceptsWrite(old)).isFalse();
    assertThat(node(old).isLeading()).isFalse();
  }

  @OnManySeeds
  void aSuspendedLeaderWhoseClocksHideThePauseGivesNoStaleAnswer(long seed) {
    Story story = new Story(seed, 3, 0);
    Machine old = story.leader();
    node(old).process().pause(SECONDS, true);
    story.isolate(List.of(old));
    story.write();
    old.clock().stepWall(-SECONDS);

    assertThat(story.servesRead(old)).isFalse();
  }

  @OnManySeeds
  void aLeaderWithAMajorityStaysWhicheverSingleLinkIsCut(long seed) {
    Story story = new Story(seed, 3, 0);
    long term = story.term();
    for (Machine from : story.cluster.voters()) {
      for (Machine to : story.cluster.voters()) {
        story.cut(from, to);
        story.world.runFor(1500 * MILLIS);
        story.write();
        story.heal();
        story.world.runFor(100 * MILLIS);
      }
    }

    assertThat(story.term()).isEqualTo(term);
  }

  @OnManySeeds
  void aLeaderLeftWithOneFollowerDoesNotBlockItsSuccessor(long seed) {
    Story story = new Story(seed, 5, 0);
    Machine old = story.leader();
    List<Machine> followers = story.followers();
    followers.get(3).cutPower();
    story.cutBothWays(old, followers.get(1));
    story.cutBothWays(old, followers.get(2));

    assertThat(story.write()).isLessThan(2 * SECONDS);
    assertThat(story.leader()).isNotEqualTo(old);
  }

  @OnManySeeds
  void aLeaderThatCanOnlySendDoesNotBlockItsSuccessor(long seed) {
    Story story = new Story(seed, 5, 0);
    Machine old = story.leader();
    story.followers().forEach(follower -> story.cut(follower, old));

    assertThat(story.write()).isLessThan(500 * MILLIS);
    assertThat(story.leader()).isNotEqualTo(old);
  }

  @OnManySeeds
  void aPauseOfEveryVoterAtOnceCausesNoElection(long seed) {
    Story story = new Story(seed, 5, 0);
    long term = story.term();
    Machine leader = story.leader();
    story.followers().forEach(follower -> node(follower).process().pause(3 * SECONDS, false));
    node(leader).process().pause(3100 * MILLIS, false);
    story.world.runFor(5 * SECONDS);

    assertThat(story.acceptsWrite(leader)).isTrue();
    assertThat(story.term()).isEqualTo(term);
  }

  @OnManySeeds
  void aLeaderWhoseDiskStallsGivesWay(long seed) {
    Story story = new Story(seed, 3, 0);
    Machine old = story.leader();
    node(old).stallDisk(100 * SECONDS);
    story.write();
    story.world.runFor(1500 * MILLIS);
    long term = story.term();

    assertThat(story.leader()).isNotEqualTo(old);
    story.world.runFor(5 * SECONDS);
    assertThat(story.acceptsWrite(story.leader())).isTrue();
    assertThat(story.term()).isEqualTo(term);
  }

  @OnManySeeds
  void aLeaderThatCannotReadItsStateGivesWay(long seed) {
    Story story = new Story(seed, 3, 0);
    node(story.leader()).stallReads(100 * SECONDS);

    assertThat(story.write()).isLessThan(2500 * MILLIS);
  }

  /** Only a log that stands still shows this, so no entry for the time may pass for progress. */
  @OnManySeeds
  void aLeaderWhoseReadForALargeBatchHangsGivesWay(long seed) {
    Story story = new Story(seed, 3, 0);
    Machine old = story.leader();
    node(old).stallReads(100 * SECONDS);
    node(old).handle(Requests.bulk(), _ -> {});
    story.world.runFor(2500 * MILLIS);

    assertThat(story.leader()).isNotEqualTo(old);
  }

  @OnManySeeds
  void aLeaderThatCannotApplyGivesWay(long seed) {
    Story story = new Story(seed, 3, 0);
    Machine old = story.leader();
    node(old).stallApply(100 * SECONDS);
    story.write();
    story.world.runFor(2500 * MILLIS);

    assertThat(story.leader()).isNotEqualTo(old);
  }

  @OnManySeeds
  void aStallOfEveryDiskCausesNoElection(long seed) {
    Story story = new Story(seed, 3, 0);
    long term = story.term();
    story.cluster.voters().forEach(voter -> node(voter).stallDisk(4 * SECONDS));
    story.write();

    assertThat(story.term()).isEqualTo(term);
  }

  @OnManySeeds
  void disksSlowerThanTheElectionTimeoutStillElectALeader(long seed) {
    Story story = new Story(seed, 5, 0);
    story.followers().forEach(follower -> node(follower).stallDisk(2 * SECONDS));
    story.leader().kill();

    assertThat(story.write()).isLessThan(5 * SECONDS);
  }

  @OnManySeeds
  void anIdleLeaderLogsOnlyTheTime(long seed) {
    Story story = new Story(seed, 3, 1);
    History history = story.cluster.checkers().history();
    story.await(() -> history.timeMs() > 0);
    long index = story.committed();
    long second = history.timeMs() / 1000;
    long digest = node(story.leader()).namespace().totals().digest();
    story.world.runFor(5 * SECONDS);

    assertThat(story.committed() - index)
        .as("no more than an entry for each new second")
        .isBetween(4L, Math.min(6, history.timeMs() / 1000 - second));
    assertThat(Story.status(story.leader()).lastIndex() - story.committed()).isBetween(0L, 1L);
    assertThat(node(story.leader()).namespace().totals().digest()).isEqualTo(digest);
    assertThat(story.cluster.inService()).allMatch(story::servesRead);
  }

  @OnManySeeds
  void leadershipMovesToTheNamedVoterUnderLoad(long seed) {
    Story story = new Story(seed, 5, 1);
    story.workload.start();
    for (Machine next : story.followers()) {
      AdminResult verdict = story.ask(story.leader(), voter -> voter.transferLeadership(next.id()));
      story.world.runFor(100 * MILLIS);

      assertThat(verdict.outcome()).isEqualTo(Outcome.ACCEPTED);
      assertThat(node(next).isLeading()).isTrue();
    }
  }

  @OnManySeeds
  void aLeaderGoesOnIfItsSuccessorDies(long seed) {
    Story story = new Story(seed, 3, 0);
    Machine leader = story.leader();
    Machine next = story.followers().getFirst();
    story.ask(leader, voter -> voter.transferLeadership(next.id()));
    next.cutPower();
    story.world.runFor(1500 * MILLIS);

    assertThat(story.acceptsWrite(leader)).isTrue();
    assertThat(story.ask(leader, voter -> voter.transferLeadership(next.id())).outcome())
        .isEqualTo(Outcome.REFUSED);
  }

  @OnManySeeds
  void aSoleVoterRestartsAndAnswersItsListener(long seed) {
    Story story = new Story(seed, 1, 1);
    Machine voter = story.leader();
    story.write();
    voter.cutPower();
    voter.start();
    story.world.runFor(4900 * MILLIS);
    assertThat(story.cluster.leaders()).as("listeners have 5 s to be heard").isEmpty();
    // By now the listener is past its lag limit, and refuses until it has heard the leader.
    story.world.runFor(1500 * MILLIS);

    assertThat(story.servesRead(story.cluster.machine("l1"))).isTrue();
    assertThat(story.servesRead(voter)).isTrue();
  }

  /** Its process alone restarts, so it leads at once, while the read waits for its first commit. */
  @OnManySeeds
  void aSoleVoterAnswersAReadThatWaitsThroughItsElection(long seed) {
    Story story = new Story(seed, 1, 1);
    Machine voter = story.leader();
    story.write();
    voter.kill();
    voter.start();

    assertThat(story.servesRead(story.cluster.machine("l1"))).isTrue();
    story.read(voter);
  }
}
