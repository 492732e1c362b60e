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
    story.world.runFor(SECONDS);
    story.cluster.voters().forEach(Machine::cutPower);
    story.cluster.voters().forEach(Machine::start);

    assertThat(story.write()).isLessThan(2 * SECONDS);
  }
}
