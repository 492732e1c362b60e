package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quarry.meta.acceptance.MixedCluster.PATIENCE;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.archive.Archive;
import quarry.meta.client.BucketDetails.Totals;
import quarry.meta.client.ListQuery;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LoopbackPorts;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.protocol.wire.VoterStatus;

/** Starts whole clusters on the folders that earlier releases left, as after a power cut. */
@Tag("slow")
class ClusterFixtureTest {
  private static final List<String> NODES = List.of("voter-1", "voter-2", "voter-3", "listener-1");
  private static final Pattern SAVED_PORT = Pattern.compile("(?<=127\\.0\\.0\\.1:)\\d+");
  private static final int SAVED_BASE_PORT = 7100;

  @TempDir Path temp;

  private final int basePort = LoopbackPorts.findFree(3 * NODES.size());
  private final Map<String, Process> running = new HashMap<>();
  private final QuarryClient client =
      QuarryClient.builder(List.of(address("voter-1"))).timeout(PATIENCE).build();

  ClusterFixtureTest() throws IOException {}

  @AfterEach
  void stop() {
    client.close();
    running.values().forEach(node -> node.destroyForcibly().onExit().join());
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0-three-voters", "0.3.0", "0.4.0", "0.5.0-level-2", "0.5.0"})
  void theClusterServesItsDataAndReachesTheNewestLevel(String fixture) throws IOException {
    start(fixture);

    assertServes(NODES);
    assertThat(status("voter-1").getFormatLevel()).isEqualTo(FormatLevel.THIRD);
    await().atMost(PATIENCE).ignoreExceptions().untilAsserted(client.admin()::upgrade);
    assertServes(NODES);
    assertThat(status("listener-1").getFormatLevel()).isEqualTo(FormatLevel.NEWEST);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.5.0-level-2", "0.5.0", "0.6.0"})
  void itsExportMatchesAndItsArchiveAndItsMirrorGoOn(String fixture) throws IOException {
    start(fixture);
    client.readIndex();
    Cli.PLAIN.ok(
        "compare",
        temp.resolve("live.jsonl"),
        "--seeds",
        address("voter-1"),
        "--state-dir",
        temp,
        "--timeout=120",
        "--as-of=" + Instant.now());
    Path archive = temp.resolve("archive");
    long start = Archive.open(archive).start().index();
    spawn("archiver", Commands.small("archive", archive.toString(), "--seeds", address("voter-1")));
    await().atMost(PATIENCE).ignoreExceptions().untilAsserted(client.admin()::upgrade);
    assertServes(NODES);

    assertMirrorGoesOn(temp.resolve("ledgerview/ledgerview.db").toString());
    await().atMost(PATIENCE).until(() -> Archive.open(archive).end().index() >= client.index());
    Cli.PLAIN.ok("archive", archive, "--verify");
    assertThat(Archive.open(archive).start().index()).isEqualTo(start);
    Cli.PLAIN.ok("export", temp.resolve("end.jsonl"), "--archive", archive);
    assertThat(temp.resolve("end.jsonl")).content().contains("\"today\"", "aGVsbG8=");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.5.0-level-2", "0.5.0", "0.6.0"})
  @EnabledIfEnvironmentVariable(named = "QUARRY_TEST_POSTGRES", matches = ".+")
  void itsMirrorGoesOnInPostgres(String fixture) throws Exception {
    start(fixture);
    String server = Objects.requireNonNull(System.getenv("QUARRY_TEST_POSTGRES"));
    String name = "test_" + UUID.randomUUID().toString().replace('-', '_');
    String url = server.replace("/postgres?", "/" + name + "?");
    execute(server, "CREATE DATABASE " + name);
    try {
      execute(url, Files.readString(temp.resolve("ledgerview.sql")));
      assertServes(NODES);
      assertMirrorGoesOn(url);
    } finally {
      execute(server, "DROP DATABASE " + name + " WITH (FORCE)");
    }
  }

  @Test
  void aClusterOfLevelFourServesItsVersionsAndItsUnprovedMark() throws IOException {
    start("0.6.0");

    assertServes(NODES);
    assertThat(
            Cli.PLAIN
                .ok("ls", "kept", "--versions", "--seeds", address("listener-1"))
                .out()
                .lines())
        .hasSize(5);
    assertThat(client.bucketsWithUnprovedMarks()).containsExactly("photos");
    assertThat(client.requiringCompleteBuckets().stat("photos", "new").object()).isPresent();
  }

  /** The sole voter had counted the bucket "first", and 65,000 or 130,000 keys of "lake". */
  @Test
  void aSurveyThatThePreviousReleaseBeganEndsWithExactTotals() throws IOException {
    start("0.5.0-mid-survey", List.of("voter-1"));
    client.delete("lake", "k000001");
    client.put("lake", PutOp.of("k149999", 10, "e"));

    await()
        .atMost(PATIENCE)
        .until(() -> client.describeBucket("lake").value().totals().isPresent());
    assertThat(client.describeBucket("first").value().totals())
        .contains(new Totals(1, BigInteger.valueOf(7)));
    assertThat(client.describeBucket("lake").value().totals())
        .contains(new Totals(149_999, BigInteger.valueOf(3 * 149_998 + 10)));
  }

  /** Only voter-1 has logged the removal of voter-3, so no other log can be elected either. */
  @Test
  void aRemovalThatNeverCommittedWaitsUntilTheConfigurationsConfirmIt() throws IOException {
    start("0.1.0-mid-removal");
    await()
        .atMost(PATIENCE)
        .ignoreExceptionsInstanceOf(QuarryException.class)
        .untilAsserted(
            () ->
                assertThat(status("voter-1").getProblem())
                    .contains("cannot be raised", "which are voter-1, voter-2."));

    for (String id : List.of("voter-1", "voter-2")) {
      JsonMapper json = new JsonMapper();
      ObjectNode settings = json.readValue(configOf(id).toFile(), ObjectNode.class);
      settings.withArrayProperty("voters").remove(2);
      json.writeValue(configOf(id).toFile(), settings);
      restart(id);
    }

    assertServes(List.of("voter-1", "voter-2", "listener-1"));
    assertThat(status("voter-1").getVotersList())
        .extracting(VoterStatus::getId)
        .containsExactly("voter-1", "voter-2");
  }

  private void assertServes(List<String> nodes) {
    client.put("photos", PutOp.of("today", 1, "e"));
    for (String id : nodes) {
      assertThat(client.at(address(id)).listAll(ListQuery.of("photos")).objects())
          .extracting(ObjectInfo::key)
          .containsExactly("2026/é.txt", "new", "today");
      assertThat(temp.resolve(id).resolve("data/damaged")).doesNotExist();
    }
  }

  private void assertMirrorGoesOn(String database) throws IOException {
    String seeds = "--seeds=" + address("voter-1");
    spawn("mirror", Commands.small("ledgerview", "run", seeds, "--database", database));
    // The views may not be ready to compare yet, but the first comparison must pass.
    Cli.Run compared =
        await()
            .atMost(PATIENCE)
            .until(
                () -> Cli.PLAIN.run("ledgerview", "verify", seeds, "--database", database),
                run -> run.out().contains("Compared "));
    assertThat(compared.code()).as(compared.out()).isZero();
  }

  private static void execute(String url, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private void start(String fixture) throws IOException {
    start(fixture, NODES);
  }

  private void start(String fixture, List<String> nodes) throws IOException {
    FixtureTest.unzip(Path.of("src/test/fixtures", fixture + ".zip"), temp);
    for (String id : nodes) {
      Files.writeString(
          configOf(id),
          SAVED_PORT
              .matcher(Files.readString(configOf(id)))
              .replaceAll(
                  port -> "" + (Integer.parseInt(port.group()) - SAVED_BASE_PORT + basePort)));
      restart(id);
    }
  }

  /** Each start gets an empty /dev/shm. The marks of an earlier run would expose these copies. */
  private void restart(String id) throws IOException {
    Process before = running.remove(id);
    if (before != null) {
      before.destroyForcibly().onExit().join();
    }
    ProcessBuilder node =
        new ProcessBuilder(
            "unshare", "--mount", "sh", "-c", "mount -t tmpfs tmpfs /dev/shm && exec \"$@\"", "-");
    node.command().addAll(Commands.small("node", "--config", configOf(id).toString(), "--moved"));
    spawn(id, node.command());
  }

  private void spawn(String name, List<String> command) throws IOException {
    running.put(
        name,
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(temp.resolve(name + ".log").toFile())
            .start());
  }

  private NodeStatus status(String id) {
    return client.admin().status(address(id));
  }

  private String address(String id) {
    return "127.0.0.1:" + (basePort + 3 * NODES.indexOf(id));
  }

  private Path configOf(String id) {
    return temp.resolve(id).resolve("node.json");
  }
}
