package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Setup;

/** Elections that need the vote of the one voter whose disk is slow. */
class SlowDiskElectionTest {
  private static final List<Long> SYNC_NANOS = List.of(300 * MILLIS, SECONDS, 2 * SECONDS);
  private static final int FEW_TERMS = 10;

  @OnManySeeds
  void aLeaderIsElectedAfterAPowerCut(long seed) {
    for (long nanos : SYNC_NANOS) {
      Story story = new Story(seed, 3, 0);
      story.followers().getFirst().disk().slowSyncsBy(nanos);
      cutPower(story);

      assertWritesAfterFewTerms(story);
    }
  }

  @OnManySeeds
  void aLeaderIsElectedWhileTwoOfFiveAreDown(long seed) {
    for (long nanos : SYNC_NANOS) {
      Story story = new Story(seed, 5, 0);
      List<Machine> followers = story.followers();
      followers.getFirst().disk().slowSyncsBy(nanos);
      story.leader().kill();
      followers.getLast().kill();

      assertWritesAfterFewTerms(story);
    }
  }

  @OnManySeeds
  void theFailoverAfterALongElectionIsAsQuickAsEver(long seed) {
    Story story = new Story(seed, 5, 0);
    Machine slow = story.followers().getFirst();
    slow.disk().slowSyncsBy(SECONDS);
    cutPower(story);
    story.write();
    slow.disk().slowSyncsBy(0);
    story.world.runFor(20 * SECONDS);
    node(story.leader()).process().pause(10 * SECONDS, false);

    assertThat(story.write()).isLessThan(500 * MILLIS);
  }

  @Test
  void writesResumeAfterAPowerCutThoughTheSlowVoterNeedsACheckpoint() {
    assertThat(outageWithSlowVoterBehind()).isLessThan(60 * SECONDS);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/slow-disk-prolongs-a-roll-call.md",
      withExceptions = AssertionError.class)
  void theyResumeWithinThirtySeconds() {
    assertThat(outageWithSlowVoterBehind()).isLessThan(30 * SECONDS);
  }

  /** The simulated time from a power cut to the first write. */
  private static long outageWithSlowVoterBehind() {
    Story story = new Story(1, Setup.plain(3, 1).withCatchUp(200, 4_000, 1_000_000));
    Machine slow = story.followers().getFirst();
    slow.kill();
    CatchUpTest.keepWriting(story);
    CatchUpTest.awaitCompaction(story);
    slow.disk().slowSyncsBy(SECONDS);
    cutPower(story);
    long cutAt = story.world.now();
    story.world.runFor(25 * SECONDS);
    story.write();
    return story.world.now() - cutAt;
  }

  private static void cutPower(Story story) {
    story.cluster.voters().forEach(Machine::cutPower);
    story.cluster.voters().forEach(Machine::start);
  }

  private static void assertWritesAfterFewTerms(Story story) {
    long before = story.term();
    story.world.runFor(15 * SECONDS);
    story.write();
    assertThat(story.term() - before).isLessThanOrEqualTo(FEW_TERMS);
  }
}
