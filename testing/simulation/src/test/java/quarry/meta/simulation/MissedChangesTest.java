package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.protocol.FormatLevel;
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
    Story story = new Story(1, Setup.plain(5, 0), level);
    List<Machine> followers = story.followers();
    followers.getLast().cutPower();
    for (Machine leaving : followers.subList(0, 2)) {
      story.removeVoter(leaving);
      leaving.kill();
    }
    story.world.runFor(SECONDS);
    story.cluster.voters().forEach(Machine::cutPower);
    story.cluster.voters().forEach(Machine::start);

    assertThat(story.write()).isLessThan(2 * SECONDS);
  }
}
