package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StorageOptions;

/** Mirrors as processes of their own: their surroundings, their start and their end. */
@Timeout(200)
@ExtendWith(SharedCluster.Extension.class)
class LedgerviewProcessTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** Gives other rows in Turkish, and in any time zone but UTC. */
  private static final String LOCAL_VIEW =
      """
      import java.time.*;
      import java.util.List;
      import quarry.meta.ledgerview.view.*;

      public class Local implements View {
        public Table table() {
          return Table.totals("local", List.of(Column.text("word"), Column.number("hour")));
        }

        public void map(StoredObject object, Rows rows) {
          rows.emit("TITLE".toLowerCase(), (long) Instant.EPOCH.atZone(ZoneId.systemDefault()).getHour());
        }
      }
      """;

  private final SharedCluster cluster;
  private final Path folder;
  private final Path database;
  private final List<Process> mirrors = new ArrayList<>();

  LedgerviewProcessTest(SharedCluster cluster, @TempDir Path folder) {
    this.cluster = cluster;
    this.folder = folder;
    this.database = folder.resolve("views.db");
  }

  @AfterEach
  void killMirrors() {
    mirrors.forEach(mirror -> mirror.destroyForcibly().onExit().join());
  }

  @Test
  void aMirrorInAnotherLocaleStoresTheSameRowsAndStopsWithItsFileWhole() throws Exception {
    Path source = Files.writeString(folder.resolve("Local.java"), LOCAL_VIEW);
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, source.toString()))
        .isZero();
    String bucket = cluster.newBucket();
    long index = cluster.client().put(bucket, PutOp.of("k", 1, "e")).index();
    Process mirror = start("--dir", cluster.dir(), "--view-path", folder, "--view-class", "Local");
    Cli cli = new Cli(cluster.dir());
    MirrorWatch.awaitViews(cli, 4, index, "--database", database);
    mirror.destroy();
    mirror.waitFor();
    assertThat(folder.resolve("views.db-wal")).doesNotExist();

    Path billing = folder.resolve("billing");
    cli.ok("ledgerview", "export", "--database", database, "--output", billing);
    assertThat(billing.resolve("manifest.json")).content().doesNotContain("local");
    Path all = folder.resolve("all");
    cli.ok(
        "ledgerview",
        "export",
        "--database",
        database,
        "--output",
        all,
        "--view-path",
        folder,
        "--view-class",
        "Local");
    assertThat(all.resolve("local.csv")).content().contains("\"title\",0,");
  }

  @Test
  void theMetricsSayNotFollowingWhileTheClusterIsDownFromTheStart() throws IOException {
    int port = LoopbackPorts.findFree(2);
    start("--seeds", "127.0.0.1:" + (port + 1), "--metrics-port", port);
    String metrics =
        await().atMost(PATIENCE).ignoreExceptions().until(() -> metrics(port), _ -> true);
    assertThat(metrics).contains("quarry_ledgerview_following{view=\"bucket_usage\"} 0.0");
  }

  @Test
  @Tag("slow")
  void viewsOfOneRestoreRefuseASecondUnderTheSameClusterId() throws Exception {
    String bucket = cluster.newBucket();
    Path backup = folder.resolve("backup.qmb");
    Path dir = folder.resolve("c");
    Cli cli = new Cli(dir);
    Cli.PLAIN.ok("backup", backup, "--dir", cluster.dir());
    Cli.PLAIN.ok(
        "restore", backup, "--dir", dir, "--voters", 1, "--base-port", LoopbackPorts.findFree(12));
    LocalCluster restored =
        LocalCluster.start(new ClusterSpec(dir).listeners(0).small().withoutLedgerview());
    ClusterFile.Node voter = restored.describe().voters().getFirst();
    try (QuarryClient first = QuarryClient.connect(voter.address());
        QuarryClient second = QuarryClient.connect(voter.address())) {
      long index = first.put(bucket, PutOp.of("k", 3000, "e")).index();
      Process running = start("--dir", dir);
      MirrorWatch.awaitViews(cli, 3, index, "--database", database);

      restored.process(voter.id()).kill();
      Disk.deleteTree(Path.of(voter.dataDir()));
      Files.delete(
          StorageOptions.defaultMarkFolder()
              .resolve(StorageOptions.markName(first.clusterId(), voter.id())));
      Cli.PLAIN.ok("restore", backup, "--config", dir.resolve(voter.id() + "/node.json"));
      restored.process(voter.id()).restart();
      for (int i = 0; i < 20; i++) {
        second.withTimeout(PATIENCE).put(bucket, PutOp.of("k" + i, 10, "e"));
      }

      assertThat(running.waitFor()).isOne();
      assertThat(folder.resolve("mirror.log")).content().contains("another history");
      for (String command : List.of("run", "verify", "usage --fresh")) {
        Stream<Object> options = Stream.of("--database", database);
        Cli.Run run =
            cli.run(
                MirrorWatch.command(
                    Stream.concat(Stream.of(command.split(" ")), options).toArray()));
        assertThat(run.code()).as(command).isOne();
        assertThat(run.err()).contains("another history");
      }
    } finally {
      restored.discard();
    }
  }

  private static String metrics(int port) throws IOException {
    try (InputStream in =
        URI.create("http://127.0.0.1:" + port + "/metrics").toURL().openStream()) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }

  private Process start(Object... options) throws IOException {
    List<String> command =
        new ArrayList<>(Commands.small("ledgerview", "run", "--database=" + database));
    Stream.of(options).map(Object::toString).forEach(command::add);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("mirror.log").toFile());
    builder.environment().put("JAVA_TOOL_OPTIONS", "-Duser.language=tr -Duser.timezone=Asia/Tokyo");
    mirrors.add(builder.start());
    return mirrors.getLast();
  }
}
