package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.cluster.Setup;

/** A listener that is falling behind puts its own service first. All times are simulated. */
class SlippingListenerTest {
  private final Story story = new Story(1, Setup.plain(3, 2).withCatchUp(200, 8, 40));
  private final Machine source = story.cluster.machine("l1");
  private final Machine receiver = story.cluster.machine("l2");

  @Test
  void itSendsNoChunksUntilItIsCurrentAgain() {
    beginCopy();

    node(source).stallApply(1900 * MILLIS);
    story.world.runFor(700 * MILLIS);
    long sent = sentBytes();
    story.world.runFor(1100 * MILLIS);
    assertThat(sentBytes()).isEqualTo(sent);

    story.world.runFor(SECONDS);
    assertThat(sentBytes()).isGreaterThan(sent);
  }

  @Test
  void itGoesOnSendingIfThatIsNoCure() {
    beginCopy();

    node(source).stallApply(60 * SECONDS);
    story.world.runFor(SECONDS);
    long sent = sentBytes();
    story.world.runFor(7 * SECONDS);

    assertThat(sentBytes()).isGreaterThan(sent);
  }

  private void beginCopy() {
    CatchUpTest.keepWriting(story);
    story.world.runFor(10 * SECONDS);
    CatchUpTest.comeBackEmpty(story, List.of(receiver));
    story.await(() -> Tree.statusOf(receiver).transfer() != null);
    assertThat(Objects.requireNonNull(Tree.statusOf(receiver).transfer()).sourceId())
        .isEqualTo(source.id());
  }

  private long sentBytes() {
    return Tree.statusOf(source).counters().checkpointBytesSent();
  }
}
