package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.server.NodeConfig;

class RelayTest {
  private static final NodeConfig.Tuning ONE_CHILD = new NodeConfig.Tuning(0, 0, 0, 0, 1, 0);

  @TempDir Path temp;

  @Test
  void aListenerFeedsAnotherWhichOutlivesIt() throws Exception {
    ClusterSpec spec = new ClusterSpec(temp).voters(1).listeners(2).small().withoutLedgerview();
    LocalCluster cluster =
        LocalCluster.start(spec.configure(config -> config.withTuning(ONE_CHILD)));
    try (QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      List<ClusterFile.Node> listeners = cluster.describe().listeners();
      ClusterFile.Node leaf =
          await()
              .atMost(Duration.ofMinutes(1))
              .until(
                  () ->
                      listeners.stream()
                          .filter(node -> parentOf(cluster, node).startsWith("listener"))
                          .toList(),
                  found -> found.size() == 1)
              .getFirst();
      client.createBucket("relayed");
      client.put("relayed", PutOp.of("first", 1, "e"));
      assertThat(client.at(leaf.address()).stat("relayed", "first").object()).isPresent();

      cluster.process(parentOf(cluster, leaf)).kill();
      client.put("relayed", PutOp.of("second", 1, "e"));

      assertThat(client.at(leaf.address()).stat("relayed", "second").object()).isPresent();
    } finally {
      cluster.discard();
    }
  }

  private static String parentOf(LocalCluster cluster, ClusterFile.Node node) {
    NodeStatus status = cluster.status(node.id());
    return status == null ? "" : status.getParent();
  }
}
