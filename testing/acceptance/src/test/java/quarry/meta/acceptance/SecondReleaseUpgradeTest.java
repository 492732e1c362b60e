package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quarry.meta.acceptance.MixedCluster.Build.NEW;
import static quarry.meta.acceptance.MixedCluster.Build.SECOND;
import static quarry.meta.acceptance.MixedCluster.PATIENCE;
import static quarry.meta.launcher.LocalCluster.LEDGERVIEW;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.ListQuery;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.storage.Disk;

/** An upgrade node by node, under load, from a real build of release 0.2.0. */
@Tag("slow")
class SecondReleaseUpgradeTest {
  private MixedCluster cluster;
  private Traffic traffic;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    cluster = new MixedCluster(dir, SECOND, 3, 2);
    traffic = new Traffic(cluster.client, "traffic");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void theReleasesFeedAndFillOneAnotherAndNoFolderIsSetAside() throws Exception {
    traffic.awaitMore(2000);
    restart("listener-1", NEW);
    restart("voter-1", NEW);
    cluster.client.admin().transferLeader("voter-1");
    restartEmpty("listener-2", SECOND);
    restartEmpty("voter-2", SECOND);
    cluster.client.admin().transferLeader("voter-3");
    restartEmpty("voter-1", NEW);
    restart("voter-2", NEW);
    restart("voter-3", NEW);
    restart("listener-2", NEW);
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

  private void restart(String id, Build build) throws IOException {
    cluster.stop(id);
    startAndServe(id, build);
  }

  private void restartEmpty(String id, Build build) throws IOException {
    cluster.stop(id);
    Disk.deleteTree(Path.of(cluster.file.node(id).dataDir()));
    startAndServe(id, build);
  }

  private void startAndServe(String id, Build build) throws IOException {
    cluster.start(id, build);
    cluster.awaitReady(id);
    traffic.awaitMore(200);
  }
}
