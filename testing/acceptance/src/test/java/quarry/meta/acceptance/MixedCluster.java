package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;
import quarry.meta.protocol.wire.ListenerStatus;
import quarry.meta.protocol.wire.NodeStatus;

/** A cluster made by a real build of a release, whose processes can change release one by one. */
final class MixedCluster implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();

  /** Which code a process runs. */
  enum Build {
    FIRST("0.1.0"),
    SECOND("0.2.0"),
    THIRD("0.3.0"),
    FOURTH("0.4.0"),
    /** The only one that runs beside this build. */
    OLD("0.5.0"),
    NEW("");

    final String release;
    final Path root;

    Build(String release) {
      this.release = release;
      this.root = release.isEmpty() ? ROOT : ROOT.resolve("target/release-" + release);
    }

    List<String> command(String... arguments) {
      return this == NEW
          ? Commands.small(arguments)
          : Stream.concat(Stream.of(root + "/quarry-meta"), Stream.of(arguments)).toList();
    }
  }

  final ClusterFile file;
  final QuarryClient client;
  private final Path dir;
  private final Build first;
  private final Process up;
  private final Map<String, ProcessHandle> running = new HashMap<>();
  private final List<Process> started = new ArrayList<>();

  MixedCluster(Path dir, int voters, int listeners) throws IOException, InterruptedException {
    this(dir, Build.OLD, voters, listeners);
  }

  MixedCluster(Path dir, Build first, int voters, int listeners)
      throws IOException, InterruptedException {
    this.dir = dir;
    this.first = first;
    build(first);
    String options =
        "--voters %d --listeners %d --small --log-retention 64k --base-port %d"
            .formatted(voters, listeners, LoopbackPorts.findFree(3 * (voters + listeners)));
    up = old("up", ("up --dir " + dir.resolve("c") + " " + options).split(" "));
    await().atMost(PATIENCE).until(() -> Files.exists(ClusterFile.in(dir.resolve("c"))));
    file = ClusterFile.read(dir.resolve("c"));
    file.pids().forEach((id, pid) -> running.put(id, ProcessHandle.of(pid).orElseThrow()));
    client = QuarryClient.builder(file.addresses()).timeout(PATIENCE).build();
  }

  void build(Build build) throws IOException, InterruptedException {
    if (build != Build.NEW) {
      assertThat(spawn("build", List.of(ROOT + "/.ci/build-release", build.release)).waitFor())
          .as(() -> log("build"))
          .isZero();
    }
  }

  String seeds() {
    return String.join(",", file.addresses());
  }

  /** Starts a command of the old release. */
  Process old(String logName, String... arguments) throws IOException {
    return spawn(logName, first.command(arguments));
  }

  /** Runs a client's command to its end. The result's output includes its errors. */
  Cli.Run run(Build build, String words) throws IOException, InterruptedException {
    Files.deleteIfExists(logFile("command"));
    String all = "%s --seeds %s --timeout %d".formatted(words, seeds(), PATIENCE.toSeconds());
    return new Cli.Run(
        spawn("command", build.command(all.split(" "))).waitFor(), log("command"), "");
  }

  /** As {@link #run}, for a command that must succeed. */
  void ok(Build build, String words) throws IOException, InterruptedException {
    Cli.Run run = run(build, words);
    if (run.code() != 0) {
      throw new IOException(words + " failed: " + run.out());
    }
  }

  /** Stops a node, starts it on a build, and waits until it is ready. */
  void restart(String id, Build build) throws IOException {
    stop(id);
    start(id, build);
    awaitReady(id);
  }

  /** Waits until a voter has had the reports of so many listeners. */
  void awaitListeners(String voterId, int count) {
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .until(
            () -> client.admin().statusAsync(file.node(voterId).address(), true).join(),
            status ->
                status.getListenersList().stream().filter(ListenerStatus::getReady).count()
                    == count);
  }

  void stop(String id) {
    ProcessHandle process = Objects.requireNonNull(running.remove(id));
    process.destroy();
    process.onExit().join();
  }

  /** Starts a node or Ledgerview with the arguments that the old release gave it. */
  Process start(String id, Build build) throws IOException {
    List<String> old =
        id.equals(LocalCluster.LEDGERVIEW)
            ? Objects.requireNonNull(file.ledgerview()).command()
            : file.node(id).command();
    List<String> arguments = old.subList(old.indexOf("quarry.meta.cli.Main") + 1, old.size());
    Process process =
        spawn(id, build == first ? old : build.command(arguments.toArray(String[]::new)));
    running.put(id, process.toHandle());
    return process;
  }

  void awaitReady(String id) {
    await(id + " is ready")
        .atMost(PATIENCE)
        .ignoreExceptionsInstanceOf(QuarryException.class)
        .untilAsserted(() -> assertThat(status(id).getReady()).as(() -> log(id)).isTrue());
  }

  NodeStatus status(String id) {
    return client.admin().status(file.node(id).address());
  }

  Process spawn(String logName, List<String> command) throws IOException {
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile(logName).toFile()))
            .start();
    started.add(process);
    return process;
  }

  /** What the processes that were started under a name have printed. */
  String log(String name) {
    return org.assertj.core.util.Files.contentOf(logFile(name).toFile(), "UTF-8");
  }

  private Path logFile(String name) {
    return dir.resolve(name + ".log");
  }

  @Override
  public void close() {
    client.close();
    running.values().forEach(ProcessHandle::destroyForcibly);
    up.descendants().forEach(ProcessHandle::destroyForcibly);
    started.forEach(process -> process.destroyForcibly().onExit().join());
    running.values().forEach(process -> process.onExit().join());
  }
}
