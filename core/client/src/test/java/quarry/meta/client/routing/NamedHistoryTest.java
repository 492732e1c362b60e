package quarry.meta.client.routing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static quarry.meta.protocol.wire.ErrorCode.OK;
import static quarry.meta.protocol.wire.ErrorCode.UNAVAILABLE;
import static quarry.meta.protocol.wire.ErrorCode.WRONG_CLUSTER;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.Directory;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

/** A client that names its history uses no other, whichever seed answers first. */
class NamedHistoryTest {
  private static final long OWN = 1;
  private static final Request READ =
      Request.newBuilder()
          .setHistoryId(OWN)
          .setReadChanges(ReadChanges.getDefaultInstance())
          .build();
  private static final Request WRITE =
      Request.newBuilder()
          .setHistoryId(OWN)
          .setWrite(Write.newBuilder().setDelete(Delete.newBuilder()))
          .build();

  static IntStream seeds() {
    return IntStream.range(0, 200);
  }

  /** The others are an earlier restore, another cluster, and the empty node of another cluster. */
  @ParameterizedTest
  @MethodSource("seeds")
  void amongOtherHistoriesAndClustersAndThroughOutages(int seed) {
    Random random = new Random(seed * 7919L);
    boolean tls = random.nextBoolean();
    List<String> seeds = new ArrayList<>(List.of("v1", "old", "old2"));
    seeds.addAll(tls ? List.of("v2") : List.of("other", "empty"));
    Collections.shuffle(seeds, random);
    ScriptedCluster cluster = named(tls, seeds);
    cluster.addLeaderOf(7, "old", 5);
    cluster.addLeaderOf(7, "old2", 5);
    cluster.addLeaderOf(8, "other", 9).clusterId = "two";
    cluster.addLeaderOf(0, "empty", 0).clusterId = "two";
    cluster.node("empty").staleDirectory = Directory.getDefaultInstance();
    cluster.nodes.values().forEach(node -> node.greetsAfterMs = random.nextInt(300));
    List<ScriptedCluster.Node> voters =
        List.of(cluster.node("v1"), cluster.node("v2"), cluster.node("v3"));

    for (int step = 0; step < 4; step++) {
      boolean isDown = random.nextBoolean();
      voters.forEach(isDown ? ScriptedCluster.Node::kill : node -> node.dead = false);
      cluster.run(10); // A write on a connection that is about to close would be in doubt.
      assertThat(cluster.call(random.nextBoolean() ? READ : WRITE).code())
          .isEqualTo(isDown ? UNAVAILABLE : OK);
    }

    assertThat(cluster.nodes.values())
        .filteredOn(node -> !voters.contains(node))
        .allMatch(node -> node.reads.isEmpty() && node.writes.isEmpty());
  }

  @Test
  void nothingIsSentToAnotherClusterWhileTheOnlyTrueSeedIsPaused() {
    ScriptedCluster cluster = named(false, List.of("a", "b", "v3"));
    cluster.addLeaderOf(8, "a", 9).clusterId = "two";
    cluster.addLeaderOf(8, "b", 9).clusterId = "two";
    cluster.node("v3").paused = true;

    assertThat(cluster.call(WRITE).code()).isEqualTo(UNAVAILABLE);
    assertThat(cluster.node("a").writes).isEmpty();
  }

  @Test
  void votersThatWereFoundedAgainAreRefusedByName() {
    ScriptedCluster cluster = named(true, List.of("v1", "v2", "v3"));
    cluster.restore("v1");

    ScriptedCluster.Result read = cluster.call(READ);

    assertThat(read.code()).isEqualTo(WRONG_CLUSTER);
    assertThat(Objects.requireNonNull(read.reply).getMessage())
        .contains("history 0000000000000001", "history 0000000000000002");
    assertThat(cluster.nodes.values()).allMatch(node -> node.reads.isEmpty());
  }

  @Test
  void aCursorsHistoryThatIsGoneIsGivenUpThoughAMinorityOfTheSeedsIsDown() {
    var cluster =
        new ScriptedCluster(
            0, RoutingOptions.of(List.of("v1", "v2", "v3")), new ClusterIdentity("", true));
    cluster.historyId = 9;
    cluster.node("v3").dead = true;

    assertThat(cluster.call(WRITE).code()).isEqualTo(WRONG_CLUSTER);
  }

  @Test
  void aClientCannotBeTurnedToAnotherHistory() {
    ClusterIdentity identity = new ClusterIdentity();
    identity.learnHistory(7);

    assertThatIllegalStateException().isThrownBy(() -> identity.nameHistory(8));
  }

  private static ScriptedCluster named(boolean tls, List<String> seeds) {
    ClusterIdentity identity = new ClusterIdentity("", tls);
    identity.nameHistory(OWN);
    ScriptedCluster cluster = new ScriptedCluster(0, RoutingOptions.of(seeds), identity);
    cluster.restore("v1");
    return cluster;
  }
}
