package quarry.meta.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LoopbackPorts;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.storage.StorageOptions;

/** A cluster is created again under its id, and the old voter runs on. */
@Tag("slow")
class TwoHistoriesAmongSeedsTest {
  private static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final String WAITING = "until you restart it";

  private final List<Process> processes = new ArrayList<>();
  private final String clusterId = UUID.randomUUID().toString();
  private @Nullable Path hosts;
  private @Nullable String history;

  @AfterEach
  void stop() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  /** If it exited, a supervisor would restart it until one side was down. */
  @ParameterizedTest
  @CsvSource({
    "ledgerview run --database, is built",
    "archive, Archiving cluster",
  })
  void aNewFollowerWaitsUntilItsSeedsNameOne(String command, String following, @TempDir Path dir)
      throws IOException {
    int port = LoopbackPorts.findFree(6);
    String seeds = startVoter(dir, "old", port) + "," + startVoter(dir, "new", port + 3);
    List<String> words = new ArrayList<>(List.of(command.split(" ")));
    words.addAll(List.of(dir.resolve("copy").toString(), "--seeds", seeds));
    Path log = dir.resolve("follower.log");

    Process follower = start(log, words.toArray(String[]::new));
    await().atMost(PATIENCE).until(() -> !follower.isAlive() || says(log, WAITING));

    assertThat(log).content().contains("two histories", WAITING).doesNotContain(following);
    assertThat(Cli.PLAIN.run("seeds", "--seeds", seeds, "--timeout=120").err())
        .contains("two histories");

    follower.destroyForcibly().onExit().join();
    String named =
        Cli.PLAIN.ok("seeds", "--seeds=127.0.0.1:" + port, "--timeout=120").out().strip();
    words.set(words.size() - 1, seeds + "," + named);
    start(log, words.toArray(String[]::new));
    await().atMost(PATIENCE).until(() -> says(log, following));
  }

  /** The same seeds would leave a new mirror waiting. */
  @Test
  void aRestartedMirrorKeepsToItsStoredHistory(@TempDir Path dir) throws IOException {
    int port = LoopbackPorts.findFree(6);
    String old = startVoter(dir, "old", port);
    String own = startVoter(dir, "new", port + 3);
    String database = "--database=" + dir.resolve("copy");
    Path log = dir.resolve("mirror.log");
    Process first = start(log, "ledgerview", "run", database, "--seeds", own);
    await().atMost(PATIENCE).until(() -> says(log, "is built"));
    first.destroyForcibly().onExit().join();
    fillBucket(old, "of-the-old");
    fillBucket(own, "of-its-own");

    Process second = start(log, "ledgerview", "run", database, "--seeds", old + "," + own);

    await()
        .atMost(PATIENCE)
        .until(() -> !second.isAlive() || says(log, WAITING) || usage(database).contains("of-"));
    assertThat(usage(database)).contains("of-its-own").doesNotContain("of-the-old");
  }

  private static void fillBucket(String seed, String name) {
    Cli.PLAIN.ok("mb", name, "--seeds", seed, "--timeout=120");
    Cli.PLAIN.ok("put", name + "/key", "--size=1", "--etag=e", "--seeds", seed, "--timeout=120");
  }

  private static String usage(String database) {
    return Cli.PLAIN.run("ledgerview", "usage", database).out();
  }

  @Test
  void anEmptyListenerTakesUpNeitherOfTwoHistories(@TempDir Path dir) throws IOException {
    int port = LoopbackPorts.findFree(9);
    String old = startVoter(dir, "old", port);
    String own = startVoter(dir, "new", port + 3);
    String address = "127.0.0.1:" + (port + 6);

    startListener(dir, address, old, own);
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(() -> status(address), now -> now.getReady() || isSplit(now));

    assertThat(status(address)).matches(now -> isSplit(now) && now.getHistoryId().isEmpty());
    assertThat(dir.resolve("listener.log"))
        .content()
        .contains("two histories")
        .doesNotContain("format level to 4");
  }

  @Test
  void anEmptyListenerNeedsOnlyOneOfItsSeeds(@TempDir Path dir) throws IOException {
    int port = LoopbackPorts.findFree(9);
    String own = startVoter(dir, "new", port + 3);
    String address = "127.0.0.1:" + (port + 6);

    startListener(dir, address, "127.0.0.1:" + port, own, address);

    await().atMost(PATIENCE).ignoreExceptions().until(() -> status(address).getReady());
  }

  @Test
  void noProgramTakesEitherOfTwoHistoriesBehindOneName(@TempDir Path dir) throws IOException {
    int port = LoopbackPorts.findFree(6);
    startVoter(dir, "old", "127.0.0.2:" + port);
    startVoter(dir, "new", "127.0.0.3:" + port);
    hosts = Files.writeString(dir.resolve("hosts"), "127.0.0.2 both\n127.0.0.3 both\n");
    String seed = "both:" + port;
    String address = "127.0.0.1:" + (port + 3);

    startListener(dir, address, seed);
    for (String command : List.of("ls", "seeds")) {
      Path log = dir.resolve(command + ".log");
      start(log, command, "--seeds", seed, "--timeout=120").onExit().join();
      assertThat(log).content().contains("two histories");
    }
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(() -> status(address), now -> now.getReady() || isSplit(now));
    assertThat(status(address)).matches(now -> isSplit(now) && now.getHistoryId().isEmpty());
  }

  /** Two restores from one set of files have voters of the same ids. */
  @Test
  void namedSeedsFindTheirVoterAfterItsNamesake(@TempDir Path dir) throws IOException {
    int port = LoopbackPorts.findFree(9);
    String old = startVoter(Files.createDirectory(dir.resolve("old")), "voter", port);
    // As on another machine, which has no record of the first.
    Files.delete(
        StorageOptions.defaultMarkFolder().resolve(StorageOptions.markName(clusterId, "voter")));
    Path ownFolder = Files.createDirectory(dir.resolve("new"));
    String own = startVoter(ownFolder, "voter", port + 3);
    String both = old + "," + own;
    String named = Cli.PLAIN.ok("seeds", "--seeds", own, "--timeout=120").out().strip();
    assertThat(Cli.PLAIN.ok("seeds", "--seeds", old + "," + named, "--timeout=120").out())
        .contains(named);
    assertThat(Cli.PLAIN.run("status", "--seeds", both, "--timeout=120").err())
        .contains("two histories");

    String address = "127.0.0.1:" + (port + 6);
    history = status(own).getHistoryId();
    processes.getLast().destroy();
    processes.getLast().onExit().join();
    startListener(dir, address, old, own);
    await().atMost(PATIENCE).until(() -> says(dir.resolve("listener.log"), "another history"));
    String config = ownFolder.resolve("voter/node.json").toString();
    start(ownFolder.resolve("again.log"), "node", "--config", config);

    await().atMost(PATIENCE).ignoreExceptions().until(() -> status(address).getReady());
    assertThat(status(address).getHistoryId()).isEqualTo(history);
  }

  private static boolean isSplit(NodeStatus status) {
    return status.getProblem().contains("two histories");
  }

  private static NodeStatus status(String address) {
    try (QuarryClient client = QuarryClient.connect(address)) {
      return client.admin().status(address);
    }
  }

  private void startListener(Path dir, String address, String... seeds) throws IOException {
    Path config = dir.resolve("node.json");
    String peers =
        IntStream.range(0, seeds.length)
            .mapToObj(i -> "{\"id\": \"v%d\", \"address\": \"%s\"}".formatted(i, seeds[i]))
            .collect(joining(", "));
    Files.writeString(
        config,
        """
        {"version": 1, "id": "listener", "role": "LISTENER", "clusterId": "%s", "dataDir": "data",
         "listen": "%2$s", "advertise": "%2$s", "voters": [%3$s]%4$s}
        """
            .formatted(
                clusterId,
                address,
                peers,
                history == null ? "" : ", \"history\": \"" + history + "\""));
    start(dir.resolve("listener.log"), "node", "--config", config.toString());
  }

  private static boolean says(Path log, String text) throws IOException {
    return Files.readString(log).contains(text);
  }

  private String startVoter(Path dir, String id, int port) throws IOException {
    return startVoter(dir, id, "127.0.0.1:" + port);
  }

  private String startVoter(Path dir, String id, String address) throws IOException {
    Path config = Files.createDirectory(dir.resolve(id)).resolve("node.json");
    Files.writeString(
        config,
        """
        {"version": 1, "id": "%1$s", "role": "VOTER", "clusterId": "%3$s", "dataDir": "data",
         "listen": "%2$s", "advertise": "%2$s", "voters": [{"id": "%1$s", "address": "%2$s"}]}
        """
            .formatted(id, address, clusterId));
    start(dir.resolve(id + ".log"), "node", "--config", config.toString(), "--create");
    try (QuarryClient client = QuarryClient.connect(address)) {
      await().atMost(PATIENCE).ignoreExceptions().until(() -> client.historyId() != 0);
    }
    return address;
  }

  private Process start(Path log, String... words) throws IOException {
    ProcessBuilder process = Commands.process(Commands.small(words));
    if (hosts != null) {
      process.environment().put("JAVA_TOOL_OPTIONS", "-Djdk.net.hosts.file=" + hosts);
    }
    processes.add(process.redirectErrorStream(true).redirectOutput(log.toFile()).start());
    return processes.getLast();
  }
}
