package quarry.meta.client.routing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static quarry.meta.protocol.wire.ErrorCode.CURSOR_COMPACTED;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

class HedgingTest {
  @ParameterizedTest
  @CsvSource({"10, 10, 15", "8, 12, 18", "2, 18, 30", "1, 1, 4"})
  void theSteadierReadsAreTheSoonerOneIsHedged(int quickMs, int slowMs, double hedgeMs) {
    Hedging hedging = new Hedging(true, new RetryBudget(0), 0);
    for (int i = 0; i < 10_000; i++) {
      hedging.onAnswered(MILLISECONDS.toNanos(quickMs), 0);
      hedging.onAnswered(MILLISECONDS.toNanos(slowMs), 0);
    }

    assertThat(hedging.hedgeAfterNanos() / 1e6).isCloseTo(hedgeMs, within(0.2));
  }

  @Test
  void theOnlyNodeWithTheChangesIsNotAskedAgainWhileItIsSlowToSendThem() {
    ScriptedCluster cluster = new ScriptedCluster(1, RoutingOptions.of(List.of("v1")));
    Reply gone = Replies.ok(0, cluster.directory()).toBuilder().setError(CURSOR_COMPACTED).build();
    cluster.nodes.values().forEach(node -> node.script = request -> gone);
    ScriptedCluster.Node sender = cluster.node("v2");
    sender.script =
        request -> {
          sender.answersEveryMs = 2_000;
          return Replies.ok(9);
        };

    Request changes = Request.newBuilder().setReadChanges(ReadChanges.newBuilder()).build();
    assertThat(cluster.call(changes).from).isEqualTo("v2");
    assertThat(sender.reads).hasSize(1);
  }
}
