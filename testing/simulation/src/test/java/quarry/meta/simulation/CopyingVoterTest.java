package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Setup;

/** A roll call while one voter copies a checkpoint, which takes minutes. */
class CopyingVoterTest {
  @OnManySeeds
  void anEmptiedVoterAnswersAfterAPowerCut(long seed) {
    Story story = story(seed);
    Machine copier = beginCopy(story, true);
    reboot(story.cluster.voters());

    assertServesDuringCopy(story, copier);
  }

  @OnManySeeds
  void soDoesOneThatHadFallenBehind(long seed) {
    Story story = story(seed);
    Machine copier = beginCopy(story, false);
    reboot(story.cluster.voters());

    assertServesDuringCopy(story, copier);
  }

  @OnManySeeds
  void anEmptiedVoterAnswersEachTimeThatTheOthersReboot(long seed) {
    Story story = story(seed);
    Machine copier = beginCopy(story, true);
    for (int time = 0; time < 2; time++) {
      reboot(others(story, copier));
      assertServesDuringCopy(story, copier);
      story.world.runFor(12 * SECONDS);
    }
  }

  @Test
  @ExpectedToFail("journal/bugs/newcomer-blocks-power-cut-recovery.md")
  void oneThatIsStillVerifiedAnswersWhenTheOthersReboot() {
    Story story = story(1);
    Machine copier = beginCopy(story, false);
    reboot(others(story, copier));

    assertServesDuringCopy(story, copier);
  }

  @OnManySeeds
  void itCountsTowardNoMajority(long seed) {
    Story story = story(seed);
    Machine copier = beginCopy(story, true);
    reboot(story.cluster.voters());
    assertServesDuringCopy(story, copier);
    Machine leader = story.leader();
    story.isolate(List.of(leader, copier));

    assertThat(story.acceptsWrite(leader)).isFalse();
  }

  private static Story story(long seed) {
    Story story = new Story(seed, Setup.plain(3, 0).withCatchUp(200, 8, 4));
    CatchUpTest.keepWriting(story);
    return story;
  }

  private static Machine beginCopy(Story story, boolean emptied) {
    Machine copier = story.followers().getFirst();
    copier.kill();
    if (emptied) {
      copier.disk().wipe();
    }
    CatchUpTest.awaitCompaction(story);
    copier.start();
    story.await(() -> Tree.statusOf(copier).transfer() != null);
    story.world.runFor(SECONDS);
    return copier;
  }

  private static List<Machine> others(Story story, Machine copier) {
    return story.cluster.voters().stream().filter(voter -> !voter.equals(copier)).toList();
  }

  private static void reboot(List<Machine> machines) {
    machines.forEach(Machine::cutPower);
    machines.forEach(Machine::start);
  }

  private static void assertServesDuringCopy(Story story, Machine copier) {
    assertThat(story.write()).isLessThan(8 * SECONDS);
    others(story, copier).forEach(story::read);
    assertThat(Tree.statusOf(copier).counters().checkpointsInstalled()).isZero();
    assertThat(node(copier).isVerified()).isFalse();
  }
}
