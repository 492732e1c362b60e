package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.consensus.DiskAllowance;
import quarry.meta.consensus.latency.VoterLatency;
import quarry.meta.consensus.replica.VoterReplica;
import quarry.meta.simulation.cluster.Machine;

/** When a slow leader gives way, and when it must not. All times are simulated. */
class SickVotersTest {
  @ParameterizedTest
  @EnumSource
  void aSickLeaderGivesWayOnce(Sickness sickness) {
    for (long seed = 1; seed <= 3; seed++) {
      Story story = busy(new Story(seed, 5, 0));
      Machine sick = story.leader();
      long term = story.term();
      sickness.strike(story, sick);
      story.world.runFor(2500 * MILLIS);

      assertThat(story.leader()).isNotEqualTo(sick);
      story.world.runFor(8 * SECONDS);
      assertThat(story.term()).isEqualTo(term + 1);
    }
  }

  @Test
  void aFarVoterWithSpareCoresDoesNotHideNearOnesWithout() {
    Story story = busy(new Story(1, 5, 0));
    List<Machine> near = story.followers().subList(1, 4);
    near.forEach(voter -> node(voter).voter().setCpuContended(true));
    Sickness.FAR.strike(story, story.followers().getFirst());
    Sickness.FAR.strike(story, story.leader());
    story.world.runFor(2500 * MILLIS);

    assertThat(story.leader()).isIn(near);
  }

  @Test
  void aSickLeaderPassesOverVotersThatAreShortOfSpace() {
    Story story = busy(new Story(1, 5, 0));
    Machine roomy = story.followers().getLast();
    story.cluster.network().setExtraDelay(roomy.host(), 3 * MILLIS);
    for (Machine full : story.followers().subList(0, 3)) {
      node(full).voter().onSpace(new DiskAllowance(true, 1 << 20, 1 << 20, 1 << 20));
    }
    Sickness.FAR.strike(story, story.leader());
    story.world.runFor(2500 * MILLIS);

    assertThat(story.leader()).isEqualTo(roomy);
  }

  @ParameterizedTest
  @EnumSource
  void sickFollowersMoveNothing(Sickness sickness) {
    Story story = busy(new Story(1, 5, 0));
    long term = story.term();
    story.followers().subList(0, 2).forEach(follower -> sickness.strike(story, follower));
    story.world.runFor(10 * SECONDS);

    assertThat(story.term()).isEqualTo(term);
  }

  /** Only a leader reads rows, so no follower can show that its reads would be as slow. */
  @ParameterizedTest
  @CsvSource({
    "NEARLY_FAR,0",
    "FAR,0",
    "LOSSY,0",
    "SLOW_SYNC,0",
    "SLOW_APPLY,0",
    "STARVED,0",
    "THROTTLED,0",
    "CONTENDED,0",
    "SLOW_READS,1"
  })
  void votersThatAreEquallySickKeepTheirLeader(Sickness sickness, int moves) {
    Story story = busy(new Story(1, 5, 0));
    long term = story.term();
    story.cluster.voters().forEach(voter -> sickness.strike(story, voter));
    story.world.runFor(15 * SECONDS);

    assertThat(story.term()).isLessThanOrEqualTo(term + moves);
  }

  /** Voters measure their losses at different moments, up to 200 ms apart. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 2203})
  void lossThatTheLeaderNoticesFirstMovesNothing(long seed) {
    Story story = busy(new Story(seed, 5, 0));
    long term = story.term();
    Sickness.LOSSY.strike(story, story.leader());
    story.world.runFor(200 * MILLIS);
    story.followers().forEach(voter -> Sickness.LOSSY.strike(story, voter));
    story.world.runFor(10 * SECONDS);

    assertThat(story.term()).isEqualTo(term);
  }

  /** Retransmissions release each voter's answers in a burst, and no two bursts need coincide. */
  @Test
  void aLeaderThatHearsItsFollowersInTurnIsNotTakenForDeaf() {
    Story story = new Story(1, 5, 0);
    Machine leader = story.leader();
    List<Machine> followers = story.followers();
    long term = story.term();
    // Otherwise it would rightly hand over, for being slow.
    story.cluster.voters().forEach(Machine::forgetPings);
    for (int turn = 0; turn < 40; turn++) {
      followers.forEach(follower -> story.cut(follower, leader));
      story.world.runFor(50 * MILLIS);
      story.cluster.network().setCut(followers.get(turn % 4).host(), leader.host(), false);
      story.world.runFor(50 * MILLIS);
    }

    assertThat(story.term()).isEqualTo(term);
  }

  @Test
  void slownessThatFollowsTheLeadMovesItOnce() {
    Story story = busy(new Story(1, 5, 0));
    long term = story.term();
    story.every(
        50 * MILLIS,
        () -> {
          story.heal();
          story.cluster.leaders().forEach(leader -> Sickness.FAR.strike(story, leader.machine()));
        });
    story.world.runFor(30 * SECONDS);

    assertThat(story.term()).isEqualTo(term + 1);
  }

  /** As when each leader's store is full of work for its merges. */
  @Test
  void soDoStallsOfApplyingThatFollowTheLead() {
    Story story = busy(new Story(1, 5, 0));
    long term = story.term();
    story.every(
        1600 * MILLIS,
        () -> story.cluster.leaders().forEach(leader -> leader.stallApply(1550 * MILLIS)));
    story.world.runFor(30 * SECONDS);

    assertThat(story.term()).isEqualTo(term + 1);
  }

  @ParameterizedTest
  @CsvSource({"true,2", "false,7"})
  void aSuccessorWhoseDiskHangsIsStillReplaced(boolean isLog, long seconds) {
    Story story = busy(new Story(1, 5, 0));
    Sickness.FAR.strike(story, story.leader());
    story.world.runFor(2500 * MILLIS);
    Machine successor = story.leader();
    if (isLog) {
      node(successor).stallDisk(60 * SECONDS);
    } else {
      node(successor).stallApply(60 * SECONDS);
    }
    story.world.runFor(seconds * SECONDS);

    assertThat(story.leader()).isNotEqualTo(successor);
  }

  @Test
  void aSuccessorThatHasServedWellGivesWayInTurn() {
    Story story = busy(new Story(1, 5, 0));
    long term = story.term();
    Sickness.FAR.strike(story, story.leader());
    story.world.runFor(8 * SECONDS);
    Sickness.FAR.strike(story, story.leader());
    story.world.runFor(2 * SECONDS);

    assertThat(story.term()).isEqualTo(term + 2);
  }

  @Test
  void hiccupsMoveNothing() {
    Story story = busy(new Story(1, 5, 0));
    Machine leader = story.leader();
    long term = story.term();
    story.every(6 * SECONDS, () -> node(leader).stallDisk(500 * MILLIS));
    story.every(4 * SECONDS, () -> node(leader).process().work(200 * MILLIS));
    story.world.runFor(20 * SECONDS);

    assertThat(story.term()).isEqualTo(term);
  }

  @ParameterizedTest
  @CsvSource({"FAR,reach a majority", "SLOW_SYNC,sync its log", "SLOW_APPLY,apply an entry"})
  void theLeaderNamesTheSlowVoterAndWhatIsSlow(Sickness sickness, String work) {
    Story story = busy(new Story(1, 5, 0));
    Machine sick = story.followers().getFirst();
    sickness.strike(story, sick);
    story.world.runFor(2 * SECONDS);
    Map<String, VoterLatency> all = node(story.leader()).voter().latencies();

    assertThat(all.keySet().stream().filter(id -> !slowParts(all, id).isEmpty()))
        .containsExactly(sick.id());
    assertThat(slowParts(all, sick.id())).matches("\\d+ ms to " + work + " \\([a-z ]+\\)");
  }

  @Test
  void theLeaderLearnsOfACutBetweenTwoFollowers() {
    Story story = new Story(1, 3, 0);
    VoterReplica leader = node(story.leader()).voter();
    Machine one = story.followers().getFirst();
    Machine other = story.followers().getLast();
    story.world.runFor(3 * SECONDS);
    assertThat(leader.unheardBy(one.id())).isEmpty();

    story.cutBothWays(one, other);
    story.world.runFor(3 * SECONDS);
    assertThat(leader.unheardBy(one.id())).containsExactly(other.id());

    story.heal();
    story.world.runFor(3 * SECONDS);
    assertThat(leader.unheardBy(one.id())).isEmpty();
  }

  @OnManySeeds
  void listenersLeaveAFarFollower(long seed) {
    Story story = new Story(seed, 5, 8);
    Tree tree = new Tree(story);
    Machine far = tree.parentOf(tree.listeners().getFirst());
    Sickness.NEARLY_FAR.strike(story, far);
    story.world.runFor(2 * SECONDS);

    assertThat(tree.childrenOf(far)).isEmpty();
    story.world.runFor(8 * SECONDS);
    assertThat(tree.childrenOf(far)).isEmpty();
  }

  @OnManySeeds
  void followersEndUpWithEqualShares(long seed) {
    Story story = new Story(seed, 5, 8);
    Machine next = story.followers().getFirst();
    story.ask(story.leader(), voter -> voter.transferLeadership(next.id()));
    story.world.runFor(30 * SECONDS);

    assertThat(story.followers()).allMatch(voter -> new Tree(story).childrenOf(voter).size() == 2);
  }

  @OnManySeeds
  @Tag("slow")
  void listenersAnswerSoonAfterTwoFollowersAreCutFromTheLeader(long seed) {
    Story story = busy(new Story(seed, 5, 12));
    Machine leader = story.leader();
    story.followers().subList(0, 2).forEach(follower -> story.cutBothWays(leader, follower));
    story.world.runFor(20 * MILLIS);
    Tree tree = new Tree(story);

    for (long end = story.world.now() + 200 * MILLIS; story.world.now() < end; ) {
      assertThat(tree.timeUntilAllAnswer(tree.listeners())).isLessThan(250 * MILLIS);
    }
    for (long end = story.world.now() + 3 * SECONDS; story.world.now() < end; ) {
      assertThat(tree.timeUntilAllAnswer(tree.listeners())).isLessThan(100 * MILLIS);
    }
  }

  private static String slowParts(Map<String, VoterLatency> all, String id) {
    return Objects.requireNonNull(all.get(id)).slowParts(all.values());
  }

  /** Starts 200 writes a second, and lets the leader settle. */
  private static Story busy(Story story) {
    story.every(
        5 * MILLIS,
        () ->
            story.cluster.leaders().stream()
                .filter(leader -> leader.process().isAlive())
                .forEach(
                    leader ->
                        story.workload.writeAt(
                            leader, story.workload.putOrCreateBucket(), _ -> {})));
    story.world.runFor(2500 * MILLIS);
    return story;
  }
}
