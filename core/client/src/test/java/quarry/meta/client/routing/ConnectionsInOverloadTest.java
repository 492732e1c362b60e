package quarry.meta.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.client.routing.ScriptedCluster.Node;
import quarry.meta.client.routing.ScriptedCluster.Result;
import quarry.meta.protocol.budget.ConnectionBudget;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Stat;

/**
 * One of 50,000 clients that each read once a second. Twenty listeners have about six places for
 * each of them, and a voter has one for every third.
 */
class ConnectionsInOverloadTest {
  private static final Request STAT = Request.newBuilder().setStat(Stat.newBuilder()).build();

  private final ScriptedCluster cluster =
      new ScriptedCluster(20, RoutingOptions.of(List.of("v1", "v2", "v3")));
  private final List<Result> reads = new ArrayList<>();

  ConnectionsInOverloadTest() {
    cluster.nodes.values().forEach(node -> node.queues = true);
    readFor(40);
    cluster.nodes.values().forEach(node -> node.dials = 0);
  }

  static IntStream seeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void itKeepsFewConnectionsWhileEveryListenerAnswersEvenPingsLate(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int leastMs = random.nextInt(100, 1300);
    for (Node listener : cluster.listeners()) {
      listener.delayMs = random.nextInt(leastMs, 2 * leastMs);
      listener.greetsAfterMs = 2 * listener.delayMs;
    }
    for (Node follower : List.of(cluster.node("v2"), cluster.node("v3"))) {
      follower.delayMs = seed % 3 == 1 ? leastMs : 0;
      follower.greetsAfterMs = 2 * follower.delayMs;
      if (seed % 3 == 2) {
        fill(follower);
      }
    }

    IntSummaryStatistics connections = readFor(30);

    assertThat(connections.getAverage()).isLessThan(6);
    assertThat(dials()).isLessThan(20);
    assertThat(cluster.node("v1").connections).isEmpty();
    assertThat(reads).allMatch(read -> cluster.finish(read).code() == ErrorCode.OK);
  }

  /** Each refusal costs the node a handshake. */
  @Test
  void itSeldomDialsNodesThatHaveNoPlaceAndFindsOneThatComesFree() {
    cluster.nodes.values().forEach(ConnectionsInOverloadTest::fill);
    readFor(30);
    assertThat(dials()).isLessThan(30 * cluster.nodes.size());

    cluster.node("l7").dead = false;
    assertThat(cluster.call(STAT).from).isEqualTo("l7");
  }

  private static void fill(Node node) {
    node.failure = ConnectionBudget.TOO_MANY_CONNECTIONS;
    node.kill();
  }

  private int dials() {
    return cluster.nodes.values().stream().mapToInt(node -> node.dials).sum();
  }

  /** Returns how many connections it had, ten times a second. */
  private IntSummaryStatistics readFor(int seconds) {
    IntSummaryStatistics counts = new IntSummaryStatistics();
    for (int tenth = 0; tenth < 10 * seconds; tenth++) {
      if (tenth % 10 == 0) {
        reads.add(cluster.start(STAT));
      }
      cluster.run(100);
      counts.accept(cluster.nodes.values().stream().mapToInt(n -> n.connections.size()).sum());
    }
    return counts;
  }
}
