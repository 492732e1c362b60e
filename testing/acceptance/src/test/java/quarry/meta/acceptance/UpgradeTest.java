package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static quarry.meta.acceptance.MixedCluster.Build.NEW;
import static quarry.meta.acceptance.MixedCluster.Build.OLD;
import static quarry.meta.acceptance.MixedCluster.PATIENCE;
import static quarry.meta.launcher.LocalCluster.LEDGERVIEW;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.ListQuery;
import quarry.meta.client.Session;
import quarry.meta.client.UnavailableException;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.protocol.FormatLevel;

/** The rolling upgrade of docs/operations/upgrading.md, under load, from the real 0.5.0. */
@Tag("slow")
class UpgradeTest {
  private MixedCluster cluster;
  private Traffic traffic;
  private Restarts restart;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    cluster = new MixedCluster(dir, 3, 3);
    traffic = new Traffic(cluster.client, "traffic");
    restart = new Restarts(cluster, traffic);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aClusterUpgradesNodeByNodeAndCanGoBackUntilTheLevelIsRaised() throws Exception {
    cluster.build(Build.FOURTH);
    Process fourthClient = runReleasedProgram(Build.FOURTH, "fourth-client");
    Process oldClient = runReleasedProgram(OLD, "old-client");
    Process recompiled = runReleasedProgram(NEW, "recompiled");
    traffic.awaitMore(2000);

    // The releases feed and fill one another.
    restart.asItIs("listener-1", NEW);
    restart.asItIs("voter-1", NEW);
    Lead.moveTo(cluster.client.admin(), "voter-1");
    awaitRefusal("upgrade these nodes first: listener-2, listener-3, voter-2, voter-3");
    restart.emptied("voter-2", NEW);
    restart.emptied("listener-1", NEW);
    restart.emptied("listener-2", OLD);

    // Every node has run this release, and can still go back on its own folder.
    for (String id : List.of("voter-3", "listener-2", "listener-3")) {
      restart.asItIs(id, NEW);
    }
    for (ClusterFile.Node node : cluster.file.nodes()) {
      restart.asItIs(node.id(), OLD);
      assertThat(Path.of(node.dataDir(), "damaged")).doesNotExist();
    }
    restart.asItIs("voter-1", NEW);
    restart.emptied("voter-2", OLD);

    for (String id : List.of("voter-2", "voter-3", "listener-1", "listener-2")) {
      restart.asItIs(id, NEW);
    }
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () ->
                assertThat(Cli.PLAIN.run("status", "--seeds", cluster.seeds()).out())
                    .contains("Upgrade listener-3, then run"));
    cluster.stop("listener-3");
    cluster.ok(Build.FOURTH, "put old-client/by-fourth --size 1 --etag e");
    Cli.Run waiting = upgrade();
    assertThat(waiting.code()).isNotZero();
    assertThat(waiting.err()).contains("at 127.0.0.1", "release 0.4.0", "--refuse-old-callers");
    finish(fourthClient, "fourth-client");
    cluster.ok(Build.FOURTH, "put old-client/by-fourth --size 2 --etag e");
    await().atMost(PATIENCE).until(() -> upgrade("--refuse-old-callers").code() == 0);

    assertThat(cluster.run(Build.FOURTH, "rm old-client/by-fourth").out()).contains("upgrade it");
    cluster.ok(Build.FOURTH, "stat old-client/by-fourth");
    assertAnOldListenerIsShutOut("listener-3");
    assertTheOldReleaseLeavesTheFolderAlone("voter-3");
    assertTheOldReleaseLeavesTheFolderAlone("listener-1");
    cluster.stop(LEDGERVIEW);
    cluster.start(LEDGERVIEW, NEW);
    finish(oldClient, "old-client");
    finish(recompiled, "recompiled");
    traffic.close();
    for (ClusterFile.Node node : cluster.file.nodes()) {
      assertThat(at(node.id()).listAll(ListQuery.of("traffic")).objects())
          .hasSize((int) traffic.keys());
      assertThat(cluster.status(node.id()).getFormatLevel()).isEqualTo(FormatLevel.NEWEST);
    }
    String database = Objects.requireNonNull(cluster.file.ledgerview()).database();
    // The views may not be ready to compare yet, but the first comparison must pass.
    Object[] verify = {"ledgerview", "verify", "--seeds", cluster.seeds(), "--database", database};
    Cli.Run compared =
        await()
            .atMost(PATIENCE)
            .until(() -> Cli.PLAIN.run(verify), run -> run.out().contains("Compared "));
    assertThat(compared.code()).as(compared.out()).isZero();
  }

  private void assertAnOldListenerIsShutOut(String id) throws IOException {
    cluster.start(id, OLD);
    await().atMost(PATIENCE).until(() -> cluster.log(id).contains("upgrade this node"));
    Session old = at(id).withTimeout(Duration.ofSeconds(1)).withMaxStaleness(Duration.ofDays(1));
    assertThatThrownBy(() -> old.stat("traffic", "a/0")).isInstanceOf(UnavailableException.class);
    restart.asItIs(id, NEW);
  }

  private void assertTheOldReleaseLeavesTheFolderAlone(String id) throws Exception {
    await().atMost(PATIENCE).until(() -> cluster.status(id).getFormatLevel() == FormatLevel.NEWEST);
    cluster.stop(id);
    assertThat(cluster.start(id, OLD).waitFor()).isNotZero();
    assertThat(cluster.log(id)).contains("has format version 4");
    assertThat(Path.of(cluster.file.node(id).dataDir(), "damaged")).doesNotExist();
    cluster.start(id, NEW);
    cluster.awaitReady(id);
  }

  /** Only for while a voter is old, since no try may succeed. */
  private void awaitRefusal(String reason) {
    await()
        .atMost(PATIENCE)
        .untilAsserted(() -> assertThat(upgrade("--refuse-old-callers").err()).contains(reason));
    assertThat(cluster.status("voter-1").getFormatLevel()).isEqualTo(FormatLevel.THIRD);
  }

  private Cli.Run upgrade(String... options) {
    return Cli.PLAIN.run(
        Stream.concat(Stream.of("upgrade", "--seeds", cluster.seeds()), Stream.of(options))
            .toArray());
  }

  private Session at(String id) {
    return cluster.client.newSession().at(cluster.file.node(id).address());
  }

  private Process runReleasedProgram(Build build, String bucket) throws IOException {
    return cluster.spawn(
        bucket,
        List.of(
            System.getProperty("java.home") + "/bin/java",
            "-Xmx128m",
            "-cp",
            build == NEW ? System.getProperty("java.class.path") : build.root + "/cli/target/lib/*",
            "src/test/resources/programs/ReleasedProgram.java",
            cluster.seeds(),
            bucket));
  }

  private void finish(Process program, String name) throws Exception {
    assertThat(program.isAlive()).as(() -> cluster.log(name)).isTrue();
    program.getOutputStream().write(0);
    program.getOutputStream().flush();
    assertThat(program.waitFor()).as(() -> cluster.log(name)).isZero();
  }
}
