package peers.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The node processes. Nodes 0-4 share the voter cores; nodes 5-7 serve reads on cores of their own.
 */
public final class Cluster {
  public static final String HOST = "127.0.0.1";
  public static final int VOTERS = 5;
  public static final int REPLICAS = 3;
  public static final int NODES = VOTERS + REPLICAS;

  private final Path root;
  private final Map<Integer, ProcessHandle> processes = new ConcurrentHashMap<>();

  Cluster(Path root) {
    this.root = root;
    Runtime.getRuntime().addShutdownHook(new Thread(() -> processes.keySet().forEach(this::kill)));
  }

  public static int clientPort(int node) {
    return 21000 + node;
  }

  public static int peerPort(int node) {
    return 22000 + node;
  }

  public static int electionPort(int node) {
    return 23000 + node;
  }

  public static String env(String name, String fallback) {
    return System.getenv().getOrDefault(name, fallback);
  }

  public Path dir(int node) throws IOException {
    return Files.createDirectories(root.resolve("node" + node));
  }

  /** Where a node may run, as a {@code taskset} list. */
  public static String cores(int node) {
    return node < VOTERS
        ? System.getenv("VOTER_CORES")
        : System.getenv("REPLICA_CORES").split(" +", -1)[node - VOTERS];
  }

  public Path root() {
    return root;
  }

  /** Takes charge of a node that the system's own launcher started. */
  public void adopt(int node, ProcessHandle process) {
    processes.put(node, process);
  }

  public void spawn(int node, List<String> command, Map<String, String> env) throws IOException {
    List<String> pinned = new ArrayList<>(List.of("taskset", "-c", cores(node)));
    pinned.addAll(command);
    ProcessBuilder builder =
        new ProcessBuilder(pinned)
            .directory(dir(node).toFile())
            .redirectErrorStream(true)
            .redirectOutput(root.resolve("node" + node + ".log").toFile());
    builder.environment().putAll(env);
    adopt(node, builder.start().toHandle());
  }

  public void spawnJava(int node, String... args) throws IOException {
    int heap = node < VOTERS ? 5 : 6; // a large young generation makes pauses rare
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms" + heap + "g",
                "-Xmx" + heap + "g",
                "-Xmn" + (heap - 1) + "g",
                "-XX:+AlwaysPreTouch",
                "-XX:+UseTransparentHugePages",
                "-XX:-UsePerfData",
                "--add-opens=java.base/java.nio=ALL-UNNAMED",
                "--add-opens=java.base/sun.nio.ch=ALL-UNNAMED",
                "-Djava.io.tmpdir=" + dir(node),
                "-Duser.home=" + dir(node),
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-cp",
                System.getProperty("java.class.path")));
    command.addAll(List.of(env("NODE_OPTS", "-XX:+UseParallelGC").split(" +")));
    command.addAll(List.of(args));
    spawn(node, command, Map.of());
  }

  /** SIGKILL. */
  void kill(int node) {
    processes.get(node).destroyForcibly();
    processes.get(node).onExit().join();
  }

  double cpuSeconds(int node) {
    return processes.containsKey(node) ? cpuSeconds(processes.get(node)) : 0;
  }

  static double cpuSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toMillis() / 1e3;
  }

  /** Retries for a minute until the condition holds; an exception counts as "not yet". */
  public static void await(String what, Callable<Boolean> condition) throws InterruptedException {
    Exception last = null;
    for (long end = System.nanoTime() + 60_000_000_000L;
        System.nanoTime() < end;
        Thread.sleep(100)) {
      try {
        if (condition.call()) return;
      } catch (Exception e) {
        last = e;
      }
    }
    throw new IllegalStateException("timed out waiting for " + what, last);
  }

  public static Thread daemon(Runnable task) {
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }
}
