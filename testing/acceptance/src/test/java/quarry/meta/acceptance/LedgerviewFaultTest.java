package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;

/**
 * A real mirror process on a real cluster, under traffic. The ledgerview module tries each crash
 * point; this shows that the client, the listeners and the commands hold up their ends.
 */
@Timeout(400)
@ExtendWith(SharedCluster.Extension.class)
@Tag("slow")
class LedgerviewFaultTest {
  private static final String BUCKET = "billed";
  private static final int VIEWS = 4;
  private static final long LOG_RETENTION_BYTES = 1 << 20;

  private final SharedCluster otherCluster;
  @TempDir Path dir;
  private @Nullable Process mirror;

  LedgerviewFaultTest(SharedCluster otherCluster) {
    this.otherCluster = otherCluster;
  }

  @Test
  void onSqlite() throws Exception {
    play("jdbc:sqlite:" + dir.resolve("views.db"));
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "QUARRY_TEST_POSTGRES", matches = ".+")
  void onPostgres() throws Exception {
    String server = Objects.requireNonNull(System.getenv("QUARRY_TEST_POSTGRES"));
    String schema = "test_" + UUID.randomUUID().toString().replace('-', '_');
    update(server, "CREATE SCHEMA " + schema);
    try {
      play(server + "&currentSchema=" + schema);
    } finally {
      update(server, "DROP SCHEMA " + schema + " CASCADE");
    }
  }

  private void play(String url) throws Exception {
    ClusterSpec spec = new ClusterSpec(dir.resolve("cluster")).voters(1).listeners(2).small();
    LocalCluster cluster =
        LocalCluster.start(spec.withoutLedgerview().logRetention(LOG_RETENTION_BYTES));
    try (QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      client.createBucket(BUCKET);
      try (SteadyWriter writer = new SteadyWriter(client, BUCKET)) {
        Story story = new Story(cluster, writer, url);
        story.survivesKillsOfItselfAndOfEachListener();
        story.rebuildsAfterFallingBehindCompaction();
        story.verifyCatchesAnEditAndRebuildRepairsIt();
        story.refusesAnotherCluster();
      }
    } finally {
      killMirror();
      cluster.discard();
    }
  }

  private void killMirror() {
    if (mirror != null) {
      mirror.destroyForcibly().onExit().join();
    }
  }

  /**
   * Otherwise the running mirror might find the edit, and repair it, before {@code verify} does.
   */
  private static void addAByteUnseenByTheChecksum(String url) throws SQLException {
    CRC32C hash = new CRC32C();
    hash.update("billed\u00ffSTANDARD\u00ff\u00ff\u00ff".getBytes(StandardCharsets.ISO_8859_1));
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.executeUpdate(
          "UPDATE ledgerview_generations SET checksum = checksum + %d WHERE view_name = 'bucket_usage'"
              .formatted(2 * hash.getValue() + 1));
      statement.executeUpdate("UPDATE ledgerview_rows_bucket_usage SET bytes = bytes + 1");
      connection.commit();
    }
  }

  private static void update(String url, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.executeUpdate(sql);
    }
  }

  private final class Story {
    private final LocalCluster cluster;
    private final SteadyWriter writer;
    private final String url;
    private final Cli cli = new Cli(dir.resolve("cluster"));
    private final Path log = dir.resolve("mirror.log");
    private final int metricsPort = LoopbackPorts.findFree(1);

    Story(LocalCluster cluster, SteadyWriter writer, String url) throws Exception {
      this.cluster = cluster;
      this.writer = writer;
      this.url = url;
      startMirror();
      MirrorWatch.awaitViews(cli, VIEWS, 1, "--database", url);
    }

    void survivesKillsOfItselfAndOfEachListener() throws Exception {
      killMirror();
      startMirror();
      for (String id : List.of("listener-1", "listener-2")) {
        cluster.process(id).kill();
        checkUntilCaughtUp();
        cluster.process(id).restart();
        cluster.awaitReady();
      }
    }

    void rebuildsAfterFallingBehindCompaction() throws Exception {
      killMirror();
      long stoppedAt = check("bucket_usage");
      for (var node : cluster.describe().nodes()) {
        while (Objects.requireNonNull(cluster.status(node.id())).getFirstLogIndex()
            <= stoppedAt + 20) {
          Thread.sleep(100);
        }
      }
      Cli.Run stale = ledgerview("usage", "--fresh");
      assertThat(stale.code()).as(stale.out()).isNotZero();
      startMirror();
      checkUntilCaughtUp();
      assertThat(log).content().contains("have left the log");
      try (InputStream metrics =
          URI.create("http://127.0.0.1:" + metricsPort + "/metrics").toURL().openStream()) {
        assertThat(new String(metrics.readAllBytes(), StandardCharsets.UTF_8))
            .contains("quarry_ledgerview_builds_total{view=\"bucket_usage\"}")
            .containsPattern("quarry_ledgerview_applied_index\\{view=\"objects\"} [1-9]");
      }
    }

    void verifyCatchesAnEditAndRebuildRepairsIt() throws Exception {
      addAByteUnseenByTheChecksum(url);
      Cli.Run caught = ledgerview("verify", "--scratch", dir);
      assertThat(caught.code()).as(caught.err()).isEqualTo(1);
      assertThat(caught.out())
          .contains("bucket_usage {bucket=billed, storage_class=STANDARD}", "Rows that differ: 1.");

      Cli.Run rebuilt = ledgerview("rebuild", "bucket_usage");
      assertThat(rebuilt.code()).as(rebuilt.err()).isZero();
      checkUntilCaughtUp();
      Cli.Run passed = ledgerview("verify", "--scratch", dir);
      assertThat(passed.code()).as(passed.out() + passed.err()).isZero();
    }

    void refusesAnotherCluster() {
      Cli.Run run = new Cli(otherCluster.dir()).run("ledgerview", "run", "--database", url);
      assertThat(run.code()).isEqualTo(1);
      assertThat(run.err()).contains("the database mirrors cluster");
    }

    private void startMirror() throws IOException {
      List<String> command = new ArrayList<>(Commands.small("ledgerview", "run", "--inventory"));
      command.addAll(
          List.of(
              "--dir",
              String.valueOf(cli.clusterDir()),
              "--database",
              url,
              "--metrics-port",
              "" + metricsPort));
      mirror =
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()))
              .start();
    }

    private Cli.Run ledgerview(Object... arguments) {
      List<Object> all = new ArrayList<>(List.of(MirrorWatch.command(arguments)));
      all.addAll(List.of("--database", url));
      return cli.run(all.toArray());
    }

    private void checkUntilCaughtUp() throws Exception {
      long target = writer.index() + 5;
      boolean behind = true;
      while (behind) {
        behind = false;
        for (String view : List.of("bucket_usage", "prefix_usage", "size_histogram", "objects")) {
          behind |= check(view) < target;
        }
      }
    }

    /** Reads a view and its index in one statement, compares them, and returns the index. */
    private long check(String view) throws SQLException, InterruptedException {
      String sums = view.equals("objects") ? "count(*), sum(size)" : "sum(objects), sum(bytes)";
      String query =
          "SELECT (SELECT applied_index FROM view_progress WHERE view_name = '%s'), %s FROM %1$s"
              .formatted(view, sums);
      boolean apart = view.equals("objects") && url.startsWith("jdbc:sqlite:");
      try (Connection connection = DriverManager.getConnection(apart ? url + "-objects" : url);
          Statement statement = connection.createStatement();
          ResultSet row = statement.executeQuery(query)) {
        row.next();
        long index = row.getLong(1);
        assertThat(new SteadyWriter.Totals(row.getLong(2), row.getLong(3)))
            .as("%s at index %d", view, index)
            .isEqualTo(writer.totalsAt(index));
        return index;
      }
    }
  }
}
