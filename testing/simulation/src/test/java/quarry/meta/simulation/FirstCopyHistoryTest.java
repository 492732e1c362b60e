package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Setup;

/**
 * A listener that has applied nothing neither leads another history astray nor takes its places.
 */
class FirstCopyHistoryTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void itNamesItsHistoryAsSoonAsItsLogHasAPosition(int seed) {
    Story story = withSlowCopies(seed);

    Machine copying = beginCopy(story);

    assertThat(node(copying).replica().historyId()).isEqualTo(historyOf(story));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneOfAnotherHistoryGetsNoPlaceAndStrandsNoNewListener(boolean isNewcomerNamed) {
    Story old = withSlowCopies(1);
    Machine copying = beginCopy(old);
    write(old, 5);
    old.world.runFor(SECONDS);
    assertThat(node(copying).namespace().appliedIndex()).isZero();
    copying.kill();
    Story story = new Story(2, Setup.plain(3, 2));
    Machine left = story.cluster.machine("l1");
    left.kill();
    left.disk().restore(copying.disk().copy());
    left.start();
    story.world.runFor(5 * SECONDS);

    assertThat(node(left).replica().historyId()).isEqualTo(historyOf(old));
    assertThat(node(left).replica().holdsOtherHistory()).isTrue();
    assertThat(placesOf(left, story)).isZero();
    if (isNewcomerNamed) {
      story.cluster.machine("l2").alsoSeed(left.peer());
    }
    story.read(restartEmpty(story, "l2", isNewcomerNamed ? historyOf(story) : 0));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void anEmptyOneThatNamesAnotherHistoryGivesEachPlaceBack(int seed) {
    Story story = new Story(seed, Setup.plain(3, 1));
    Machine named = restartEmpty(story, "l1", historyOf(story) + 1);

    int placesHeld = 0;
    for (int look = 0; look < 100; look++) {
      story.world.runFor(100 * MILLIS);
      placesHeld += placesOf(named, story);
    }

    // Each lasts for a round trip.
    assertThat(placesHeld).isLessThan(10);
  }

  private static Story withSlowCopies(int seed) {
    Story story = new Story(seed, Setup.plain(3, 1).withCatchUp(200, 4_000, 100));
    write(story, 200);
    return story;
  }

  private static Machine beginCopy(Story story) {
    Machine listener = restartEmpty(story, "l1", 0);
    for (int ms = 0; ms < 10_000 && node(listener).replica().status().commitIndex() == 0; ms++) {
      story.world.runFor(MILLIS);
    }
    assertThat(node(listener).namespace().appliedIndex()).isZero();
    return listener;
  }

  private static Machine restartEmpty(Story story, String id, long history) {
    Machine listener = story.cluster.machine(id);
    listener.kill();
    listener.disk().wipe();
    listener.nameHistory(history);
    listener.start();
    return listener;
  }

  private static int placesOf(Machine listener, Story story) {
    return (int)
        story.cluster.voters().stream()
            .map(voter -> node(voter).replica().status().children())
            .flatMap(List::stream)
            .filter(listener.peer().id()::equals)
            .count();
  }

  private static long historyOf(Story story) {
    return node(story.leader()).replica().historyId();
  }

  private static void write(Story story, int count) {
    for (long goal = story.committed() + count; story.committed() < goal; ) {
      story.write();
    }
  }
}
