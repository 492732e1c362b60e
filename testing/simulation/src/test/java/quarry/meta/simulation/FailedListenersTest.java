package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.CatchUpTest.comeBackEmpty;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Setup;

/** A sound listener gets its copy and its log while the faults of the others last. */
class FailedListenersTest {
  private static final long FOR_GOOD = 10_000 * SECONDS;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aListenerThatReachesNoOtherCopiesFromAFollower(long seed) {
    Story story = story(seed, 3, 12);
    Machine sound = story.cluster.machine("l1");
    othersThan(sound, story).forEach(other -> story.cutBothWays(sound, other));
    comeBackEmpty(story, List.of(sound));

    assertServesAfter(20, story, sound);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aListenerWaitsForOnlyOneHungListener(long seed) {
    Story story = story(seed, 3, 4);
    Machine sound = story.cluster.machine("l1");
    othersThan(sound, story).forEach(other -> node(other).checkpoints().stallSource(FOR_GOOD));
    comeBackEmpty(story, List.of(sound));

    assertServesAfter(75, story, sound);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void receiversWhoseDisksHangLeaveRoomAtTheirSource(long seed) {
    Story story = story(seed, 3, 5);
    Machine sound = story.cluster.machine("l1");
    List<Machine> hung = othersThan(sound, story);
    sound.kill();
    sound.disk().wipe();
    comeBackEmpty(story, hung);
    hung.forEach(other -> node(other).checkpoints().stallReceiver(FOR_GOOD));
    story.world.runFor(20 * SECONDS);
    sound.start();

    assertServesAfter(30, story, sound);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aVoterFeedsASoundListenerWhenAllItsChildrenHang(long seed) {
    Story story = new Story(seed, 1, 5);
    CatchUpTest.keepWriting(story);
    story.world.runFor(5 * SECONDS);
    Machine sound =
        new Tree(story)
            .listeners().stream().filter(each -> Tree.depthOf(each) > 1).findFirst().orElseThrow();
    othersThan(sound, story).forEach(other -> node(other).stallDisk(FOR_GOOD));
    othersThan(sound, story).forEach(other -> node(other).stallApply(FOR_GOOD));

    assertServesAfter(90, story, sound);
  }

  private static Story story(long seed, int voters, int listeners) {
    Story story = new Story(seed, Setup.plain(voters, listeners).withCatchUp(200, 64, 2000));
    CatchUpTest.keepWriting(story);
    story.world.runFor(3 * SECONDS);
    return story;
  }

  private static List<Machine> othersThan(Machine sound, Story story) {
    return new Tree(story).listeners().stream().filter(each -> !each.equals(sound)).toList();
  }

  private static void assertServesAfter(int seconds, Story story, Machine listener) {
    story.world.runFor(seconds * SECONDS);
    assertThat(story.servesRead(listener)).isTrue();
  }
}
