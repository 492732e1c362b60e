package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import org.junit.jupiter.api.Test;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Node;

/** An append never waits, so a replica whose disk is backed up must stop what feeds its log. */
class StalledLogTest {
  /** The simulated backlog's limit, and a feed's window of 32,000 bytes in entries of over 60. */
  private static final int MOST_HELD = 16 + 540;

  private final Story story = new Story(1, 3, 1);

  @Test
  void aListenerTakesNoMoreAndRefusesReadsUntilItsDiskIsBack() {
    Machine listener = story.cluster.machine("l1");
    long before = story.committed();
    node(listener).stallDisk(20 * SECONDS);

    writeFor(story.leader(), 15 * SECONDS);

    assertThat(story.committed()).isGreaterThan(before + 4 * MOST_HELD);
    assertThat(node(listener).replica().status().commitIndex()).isLessThan(before + MOST_HELD);
    assertThat(story.servesRead(listener)).isFalse();
    story.read(listener);
  }

  @Test
  void aLeaderLeavesWritesUnappliedSoThatItsPipelineFills() {
    Machine leader = story.leader();
    long before = story.committed();
    node(leader).stallDisk(800 * MILLIS);

    writeFor(leader, 700 * MILLIS);

    assertThat(story.committed()).isGreaterThan(before + 100);
    assertThat(node(leader).namespace().appliedIndex()).isLessThan(before + 20);
    story.read(leader);
  }

  private void writeFor(Machine leader, long nanos) {
    Node node = node(leader);
    for (long end = story.world.now() + nanos; story.world.now() < end; ) {
      story.workload.writeAt(node, story.workload.putOrCreateBucket(), _ -> {});
      story.world.runFor(4 * MILLIS);
    }
  }
}
