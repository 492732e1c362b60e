package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quarry.meta.acceptance.MixedCluster.Build.NEW;
import static quarry.meta.acceptance.MixedCluster.Build.SECOND;
import static quarry.meta.acceptance.MixedCluster.PATIENCE;
import static quarry.meta.launcher.LocalCluster.LEDGERVIEW;

import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.ListQuery;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.protocol.FormatLevel;

/** An upgrade node by node, under load, from a real build of release 0.2.0. */
@Tag("slow")
class SecondReleaseUpgradeTest {
  private MixedCluster cluster;
  private Traffic traffic;
  private Restarts restart;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    cluster = new MixedCluster(dir, SECOND, 3, 2);
    traffic = new Traffic(cluster.client, "traffic");
    restart = new Restarts(cluster, traffic);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void theReleasesFeedAndFillOneAnotherAndNoFolderIsSetAside() throws Exception {
    traffic.awaitMore(2000);
    restart.asItIs("listener-1", NEW);
    restart.asItIs("voter-1", NEW);
    cluster.client.admin().transferLeader("voter-1");
    restart.emptied("listener-2", SECOND);
    restart.emptied("voter-2", SECOND);
    cluster.client.admin().transferLeader("voter-3");
    restart.emptied("voter-1", NEW);
    restart.asItIs("voter-2", NEW);
    restart.asItIs("voter-3", NEW);
    restart.asItIs("listener-2", NEW);
    cluster.stop(LEDGERVIEW);
    cluster.start(LEDGERVIEW, NEW);
    await()
        .atMost(PATIENCE)
        .until(() -> Cli.PLAIN.run("upgrade", "--seeds", cluster.seeds()).code() == 0);
    traffic.awaitMore(200);

    traffic.close();
    for (ClusterFile.Node node : cluster.file.nodes()) {
      var all = cluster.client.newSession().at(node.address()).listAll(ListQuery.of("traffic"));
      assertThat(all.objects()).hasSize((int) traffic.keys());
      assertThat(cluster.status(node.id()).getFormatLevel()).isEqualTo(FormatLevel.NEWEST);
      assertThat(Path.of(node.dataDir(), "damaged")).doesNotExist();
    }
    String database = Objects.requireNonNull(cluster.file.ledgerview()).database();
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                Cli.PLAIN.ok(
                    "ledgerview", "verify", "--seeds", cluster.seeds(), "--database", database));
  }
}
