package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import quarry.meta.simulation.cluster.Machine;

/** The largest cluster that is supported, with every checker on. All times are simulated. */
@Tag("slow")
class ThousandNodesTest {
  @Test
  void theTreeOutlivesATenthOfItsListenersAndThenItsLeader() {
    Story story = new Story(1, 5, 995);
    Tree tree = new Tree(story);
    story.workload.start();
    story.world.runFor(2 * SECONDS);
    assertThat(tree.depth()).isLessThanOrEqualTo(7);
    assertThat(Story.node(story.leader()).replica().directory()).hasSize(1_000);

    List<Machine> byDepth =
        tree.listeners().stream().sorted(Comparator.comparingInt(Tree::depthOf)).toList();
    for (int i = 0; i < byDepth.size(); i += 10) {
      byDepth.get(i).cutPower();
    }
    story.write();
    assertThat(tree.timeUntilAllAnswer(tree.listeners())).isLessThan(2 * SECONDS);

    story.leader().kill();
    story.write();
    assertThat(tree.timeUntilAllAnswer(tree.listeners())).isLessThan(500 * MILLIS);
  }
}
