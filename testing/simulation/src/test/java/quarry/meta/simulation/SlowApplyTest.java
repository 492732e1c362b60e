package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Node;
import quarry.meta.simulation.cluster.Setup;

/** Entries cannot leave a log until they are applied, so a slow replica must stop taking them. */
class SlowApplyTest {
  /** The retention, eight batches and a window: 80,000 bytes, in entries of over 60. */
  private static final int MOST_HELD = 1400;

  private final Story story = new Story(1, Setup.plain(3, 1).withCatchUp(16_000, 4_000, 1_000_000));

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void itsLogStopsGrowingAndItCatchesUpLater(boolean isVoter) {
    Machine slow = isVoter ? story.followers().getFirst() : story.cluster.machine("l1");
    Node leader = node(story.leader());
    long before = story.committed();
    node(slow).stallApply(25 * SECONDS);

    for (long end = story.world.now() + 20 * SECONDS; story.world.now() < end; ) {
      story.workload.writeAt(leader, story.workload.putOrCreateBucket(), _ -> {});
      story.world.runFor(4 * MILLIS);
    }

    assertThat(story.committed()).isGreaterThan(before + 3 * MOST_HELD);
    assertThat(node(slow).replica().status().commitIndex()).isLessThan(before + MOST_HELD);
    story.read(slow);
    assertThat(node(slow).namespace().appliedIndex()).isGreaterThan(before + 3 * MOST_HELD);
  }
}
