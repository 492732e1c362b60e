package quarry.meta.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.simulation.Story.node;
import static quarry.meta.simulation.world.World.MILLIS;
import static quarry.meta.simulation.world.World.SECONDS;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.simulation.cluster.Machine;
import quarry.meta.simulation.load.Requests;

/** A listener whose background merges get no turn, so that its writer must do their work. */
class MergeBacklogTest {
  private static final int SURGE_READS = 500;
  private static final int MAX_WRITES = 5000;

  private final Story story = new Story(1, 1, 1);
  private final Machine listener = story.cluster.machine("l1");

  /** A failure here is no expected one. */
  @BeforeEach
  void fallBehind() {
    node(listener).stallMerges(600 * SECONDS);
    for (int i = 0; i < MAX_WRITES && node(listener).namespace().storeBacklog() < 1; i++) {
      story.write();
    }
    story.world.runFor(100 * MILLIS);
    assertThat(node(listener).namespace().storeBacklog()).isEqualTo(1);
  }

  @Test
  void itAnswersEveryReadOfASurgeWhileItFollowsTheLog() {
    assertThat(surge()).hasSize(SURGE_READS).containsOnly(ErrorCode.OK);
  }

  private List<ErrorCode> surge() {
    List<Reply> replies = new ArrayList<>();
    for (int i = 0; i < SURGE_READS; i++) {
      node(listener).handle(Requests.list(), replies::add);
      story.world.runFor(MILLIS);
    }
    story.world.runFor(3 * SECONDS);
    return replies.stream().map(Reply::getError).toList();
  }
}
