package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.client.routing.ScriptedCluster.Node;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

class WriteGatheringTest {
  private static final Request WRITE =
      Request.newBuilder().setWrite(Write.newBuilder().setDelete(Delete.newBuilder())).build();

  /** A node that answers every N ms takes about half of that for a write. */
  @ParameterizedTest
  @CsvSource({"1, 20, 0", "23, 7, 3", "23, 6, 0", "200, 7, 8"})
  void onlyManySlowWritesWaitAndNeverLong(int answersEveryMs, int inFlight, double waitMs) {
    ScriptedCluster cluster = new ScriptedCluster(1, RoutingOptions.of(List.of("l1")));
    Node leader = cluster.node("v1");
    cluster.call(WRITE);
    leader.answersEveryMs = answersEveryMs;
    cluster.stream(WRITE, 3000, 1);

    for (int i = 0; i <= inFlight; i++) {
      cluster.start(WRITE);
    }

    assertThat((double) leader.lastWaitNanos / MILLISECONDS.toNanos(1))
        .isCloseTo(waitMs, within(waitMs / 8));
  }
}
