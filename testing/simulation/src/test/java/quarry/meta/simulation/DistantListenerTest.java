package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Setup;

/** Listeners that serve, but are always over a quarter of their limit behind. */
@Tag("slow")
class DistantListenerTest {
  @Test
  void theyFeedNewcomers() {
    Story story = new Story(1, Setup.plain(3, 14).withCatchUp(4000, 256, 1000));
    CatchUpTest.keepWriting(story);
    story.world.runFor(5 * SECONDS);
    Tree tree = new Tree(story);
    List<Machine> newcomers = tree.listeners().subList(8, 14);
    newcomers.forEach(Machine::kill);
    story.world.runFor(10 * SECONDS);
    tree.listeners().forEach(m -> story.cluster.network().setExtraDelay(m.host(), 300 * MILLIS));
    story.world.runFor(10 * SECONDS);

    CatchUpTest.comeBackEmpty(story, newcomers);
    story.world.runFor(30 * SECONDS);

    assertThat(newcomers).allMatch(m -> Tree.statusOf(m).self().getServing());
  }
}
