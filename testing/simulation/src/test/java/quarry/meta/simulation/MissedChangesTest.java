package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.status;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.consensus.raft.AdminResult;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.simulation.cluster.Configuration;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Setup;

/** A node that was away while voters changed returns, and nobody corrects its configuration. */
class MissedChangesTest {
  private static final String BUG = "journal/bugs/node-that-missed-changes-waits.md";

  @Test
  void aListenerFindsTheNewVoterThroughTheRemovedOne() {
    assertListenerReturns(true);
  }

  @Test
  @ExpectedToFail(BUG)
  void aListenerFindsTheNewVoterThoughTheRemovedOneHasStopped() {
    assertListenerReturns(false);
  }

  @Test
  void aVoterThatMissedTwoRemovalsOfWorkingVotersAnswersARollCall() {
    Story story = new Story(1, Setup.plain(5, 0), FormatLevel.SECOND);
    List<Machine> followers = story.followers();
    followers.getLast().cutPower();
    for (Machine leaving : followers.subList(0, 2)) {
      story.removeVoter(leaving);
      leaving.kill();
    }

    assertRecoversFromPowerCut(story);
  }

  @Test
  void aVoterThatMissedTwoRemovalsAnswersARollCall() {
    assertRecoversAfterTwoRemovals(FormatLevel.SECOND);
  }

  @Test
  @ExpectedToFail(BUG)
  void aVoterThatMissedTwoRemovalsAnswersARollCallAtTheFirstLevel() {
    assertRecoversAfterTwoRemovals(FormatLevel.FIRST);
  }

  @Test
  void atTheFirstLevelAWorkingVoterStaysUntilOneThatMissedTheLastRemovalIsBack() {
    Story story = new Story(1, Setup.plain(5, 0), FormatLevel.FIRST);
    List<Machine> followers = story.followers();
    Machine away = followers.getLast();
    away.cutPower();
    story.removeVoter(followers.get(0));
    story.world.runFor(2 * SECONDS);

    AdminResult verdict =
        story.ask(story.leader(), voter -> voter.removeVoter(followers.get(1).id()));

    assertThat(verdict.outcome()).isEqualTo(AdminResult.Outcome.REFUSED);
    assertThat(verdict.message()).contains("Start " + away.id());
    away.start();
    story.removeVoter(followers.get(1));
    story.write();
    story.cluster.machines().forEach(Machine::cutPower);
    story.cluster.voters().forEach(Machine::start);
    assertThat(story.write()).isLessThan(2 * SECONDS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void atTheFirstLevelAWorkingVoterKeepsItsVoteUntilAnEarlierRemovalEnds(boolean firstStops) {
    Story story = new Story(1, Setup.plain(5, 0), FormatLevel.FIRST);
    List<Machine> followers = story.followers();
    Machine first = followers.get(0);
    Machine second = followers.get(1);
    followers.getLast().cutPower();
    takeVote(story, first);
    if (firstStops) {
      first.kill();
    }

    AdminResult verdict = askToRemove(story, second);
    List.of(second, first, second).forEach(each -> askToRemove(story, each));

    assertRecoversFromPowerCut(story);
    assertThat(verdict.message()).contains("voter remove " + first.id());
    assertThat(story.cluster.isMember(first)).isFalse();
    story.removeVoter(second);
  }

  @Test
  void atTheFirstLevelADeadVoterGoesDuringARemovalWhichThenWaitsForThoseThatMissedIt() {
    Story story = new Story(1, Setup.plain(5, 0), FormatLevel.FIRST);
    List<Machine> followers = story.followers();
    overlapRemovalsUnseenByTheLast(story, followers);

    AdminResult verdict = askToRemove(story, followers.getFirst());

    assertRecoversFromPowerCut(story);
    assertThat(verdict.message()).contains("Start " + followers.getLast().id());
  }

  @Test
  @ExpectedToFail(value = BUG, withExceptions = AssertionError.class)
  void aVoterThatMissedOverlappingRemovalsOfDeadVotersAnswersARollCallAtTheFirstLevel() {
    Story story = new Story(1, Setup.plain(5, 0), FormatLevel.FIRST);
    List<Machine> followers = story.followers();
    overlapRemovalsUnseenByTheLast(story, followers);
    followers.getFirst().kill();
    askToRemove(story, followers.getFirst());

    assertRecoversFromPowerCut(story);
  }

  /** The operator asks for each removal at once, and corrects the files only when refused. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoRemovalsAtTheFirstLevelLeaveNoConfigurationThatStopsARollCall(boolean readOnly) {
    Story story = new Story(1, Setup.plain(5, 0), FormatLevel.FIRST);
    if (readOnly) {
      story.cluster.makeConfigurationsReadOnly();
    }
    List<Machine> leaving = story.followers().subList(0, 2);
    leaving.forEach(Machine::kill);
    story.removeVoter(leaving.getFirst());
    List<String> refusals = new ArrayList<>();
    story.askUntil(
        voter -> {
          AdminResult verdict = voter.removeVoter(leaving.getLast().id());
          if (verdict.outcome() == AdminResult.Outcome.REFUSED) {
            refusals.add(verdict.message());
            Configuration current = Configuration.of(status(story.leader()).membership());
            story.cluster.voters().forEach(each -> each.configure(current));
          }
          return verdict;
        },
        () -> !story.cluster.isMember(leaving.getLast()));
    story.write();
    story.cluster.voters().forEach(Machine::cutPower);
    story.cluster.voters().forEach(Machine::start);

    assertThat(story.write()).isLessThan(2 * SECONDS);
    assertThat(!refusals.isEmpty()).isEqualTo(readOnly);
    assertThat(refusals)
        .allMatch(each -> each.contains("Take " + leaving.getFirst().id() + " out"));
  }

  private static void assertListenerReturns(boolean removedRuns) {
    Story story = new Story(1, 1, 1);
    Machine founder = story.leader();
    Machine listener = new Tree(story).listeners().getFirst();
    story.isolate(List.of(listener));
    story.addVoter(story.cluster.machine("v2"));
    story.removeVoter(founder);
    if (!removedRuns) {
      founder.kill();
    }
    story.heal();

    story.read(listener);
  }

  private static void assertRecoversAfterTwoRemovals(int level) {
    Story story = new Story(1, Setup.plain(7, 0), level);
    List<Machine> followers = story.followers();
    followers.getLast().cutPower();
    followers.subList(0, 2).forEach(Machine::kill);
    story.world.runFor(2 * SECONDS);
    followers.subList(0, 2).forEach(story::removeVoter);

    assertRecoversFromPowerCut(story);
  }

  /** Leaves the first follower without a vote, the second removed, and the last down. */
  private static void overlapRemovalsUnseenByTheLast(Story story, List<Machine> followers) {
    story.cluster.makeConfigurationsReadOnly();
    followers.get(1).kill();
    takeVote(story, followers.get(0));
    takeVote(story, followers.get(1));
    followers.getLast().cutPower();
    story.removeVoter(followers.get(1));
    Configuration current = Configuration.of(status(story.leader()).membership());
    List.of(story.leader(), followers.get(2)).forEach(each -> each.configure(current));
  }

  /** Takes only the first of a removal's two steps. */
  private static void takeVote(Story story, Machine machine) {
    askToRemove(story, machine);
    story.await(() -> !story.cluster.voters().contains(machine));
  }

  /** Asks once, after the cluster has settled. */
  private static AdminResult askToRemove(Story story, Machine machine) {
    story.world.runFor(2 * SECONDS);
    return story.ask(story.leader(), voter -> voter.removeVoter(machine.id()));
  }

  private static void assertRecoversFromPowerCut(Story story) {
    story.world.runFor(SECONDS);
    List<Machine> members = story.cluster.inService();
    members.forEach(Machine::cutPower);
    members.forEach(Machine::start);

    assertThat(story.write()).isLessThan(2 * SECONDS);
  }
}
