package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.CatchUpTest.comeBackEmpty;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Setup;

/** A receiver tries the other sources before it waits long for one, and blames none for itself. */
class SlowSourcesTest {
  private static final long FOR_GOOD = 10_000 * SECONDS;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 8})
  void hungListenersCostTenSeconds(int hung) {
    Story story = story(hung, 3, hung + 1);
    Machine empty = story.cluster.machine("l1");
    new Tree(story).listeners().forEach(each -> node(each).checkpoints().stallSource(FOR_GOOD));
    comeBackEmpty(story, List.of(empty));

    story.world.runFor(30 * SECONDS);

    assertThat(story.servesRead(empty)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aVoterFindsTheOneSoundFollower(int sound) {
    Story story = story(1, 5, 0);
    List<Machine> followers = story.followers();
    followers.stream()
        .filter(each -> !each.equals(followers.get(sound)))
        .forEach(each -> node(each).checkpoints().stallSource(FOR_GOOD));
    comeBackEmpty(story, followers.subList(0, 1));

    story.world.runFor(35 * SECONDS);

    assertThat(story.servesRead(followers.getFirst())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {15, 40, 55})
  void aCopyEndsThoughEverySourceIsSlowToBegin(int seconds) {
    Story story = story(seconds, 3, 6);
    Machine empty = story.cluster.machine("l1");
    story.cluster.inService().forEach(each -> node(each).checkpoints().slowDown(seconds * SECONDS));
    comeBackEmpty(story, List.of(empty));

    story.world.runFor((seconds + 15) * SECONDS);

    assertThat(story.servesRead(empty)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aReceiverWhoseOwnDiskStallsKeepsItsSource(int seed) {
    Story story = story(seed, 5, 3);
    Machine empty = seed % 2 == 0 ? story.cluster.machine("l1") : story.followers().getFirst();
    String source = beginCopy(story, empty);
    node(empty).checkpoints().stallReceiver(70 * SECONDS);

    Set<String> sources = new HashSet<>();
    for (int tenth = 0; tenth < 690; tenth++) {
      story.world.runFor(SECONDS / 10);
      sources.add(sourceOf(empty));
    }

    assertThat(sources).containsExactly(source);
    story.read(empty);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void aReceiverLeavesASourceThatCrawls(int seed) {
    Story story = story(seed, 5, 1);
    Machine empty = seed % 2 == 0 ? story.cluster.machine("l1") : story.followers().getFirst();
    story.world.runFor(20 * SECONDS);
    node(story.cluster.machine(beginCopy(story, empty))).checkpoints().slowReads(15 * SECONDS);

    story.world.runFor(75 * SECONDS);

    assertThat(story.servesRead(empty)).isTrue();
  }

  private static String beginCopy(Story story, Machine empty) {
    comeBackEmpty(story, List.of(empty));
    story.await(() -> Tree.statusOf(empty).transfer() != null);
    return sourceOf(empty);
  }

  private static String sourceOf(Machine receiver) {
    return Objects.requireNonNull(Tree.statusOf(receiver).transfer()).sourceId();
  }

  private static Story story(long seed, int voters, int listeners) {
    Story story = new Story(seed, Setup.plain(voters, listeners).withCatchUp(200, 64, 2000));
    CatchUpTest.keepWriting(story);
    story.world.runFor(3 * SECONDS);
    return story;
  }
}
