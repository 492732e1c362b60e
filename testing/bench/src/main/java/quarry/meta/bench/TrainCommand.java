package quarry.meta.bench;

import static quarry.meta.server.NodeConfig.Role.LISTENER;
import static quarry.meta.server.NodeConfig.Role.VOTER;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.launcher.AotCaches;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.server.NodeConfig;
import quarry.meta.server.NodeConfig.Role;

/** {@code quarry-meta train}. */
@Command(
    name = "train",
    description = {
      "Prepare this installation's nodes to start and take the lead at full speed.",
      "Runs a temporary local cluster for about two minutes, and stores what the JVM learned in the"
          + " installation's lib folder. Run it again after changing the release or the JDK."
    })
public final class TrainCommand implements Callable<Integer> {
  private static final LocalMix MIX = new LocalMix(1_000_000, 10, 50);
  private static final String VOTER_ID = "voter-1";
  private static final String LISTENER_ID = "listener-1";
  private static final Map<String, Role> RECORDED = Map.of(VOTER_ID, VOTER, LISTENER_ID, LISTENER);

  /** The voters then take the reads, as they must at once if every listener fails. */
  private static final int LISTENER_STOPS_AT = 35;

  /** The recorded voter leads and follows by turns, so that neither surprises the compiler. */
  private static final int TURN_SECONDS = 5;

  /** Less than the keys take, so that the listener also reads from its disk. */
  private static final long LISTENER_MEMORY_BYTES = 32L << 20;

  @Spec CommandSpec command;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    PrintWriter out = command.commandLine().getOut();
    AotCaches caches =
        AotCaches.installed()
            .orElseThrow(() -> new IOException("start 'train' with the quarry-meta script"));
    Files.createDirectories(caches.dir());
    for (Role role : Role.values()) {
      Files.deleteIfExists(caches.file(role)); // A JVM cannot record while it uses a cache.
    }
    Path dir = Files.createTempDirectory("quarry-meta-train-");
    out.println("Starting 3 voters, a listener and Ledgerview in " + dir);
    try (LocalCluster cluster = LocalCluster.start(spec(dir))) {
      try (QuarryClient client = cluster.client().build()) {
        if (MIX.run(cluster, second -> vary(cluster, client, second), out).allWrong() > 0) {
          throw new IOException("the cluster gave wrong answers. Its logs and data are in " + dir);
        }
      }
      out.println(
          "Training overloads small machines and stops a node, so failures above are fine.");
      cluster.process(LocalCluster.LEDGERVIEW).kill();
      for (var node : RECORDED.entrySet()) {
        // Writing the recording may take longer than a stop is otherwise given.
        cluster.process(node.getKey()).handle().destroy();
        cluster.process(node.getKey()).onExit().join();
        caches.create(node.getValue(), recording(dir, node.getKey()));
        out.println("Wrote " + caches.file(node.getValue()));
      }
      cluster.discard();
    }
    return 0;
  }

  private static ClusterSpec spec(Path dir) {
    return new ClusterSpec(dir)
        .voters(3)
        .listeners(1)
        .withCredentials()
        .configure(TrainCommand::withLittleMemory)
        .jvmFlags(
            id -> RECORDED.containsKey(id) ? AotCaches.recordFlags(recording(dir, id)) : List.of());
  }

  private static NodeConfig withLittleMemory(NodeConfig node) {
    return node.role() == LISTENER
        ? node.withTuning(node.tuning().withMemory(LISTENER_MEMORY_BYTES))
        : node;
  }

  private static Path recording(Path dir, String id) {
    return dir.resolve(id + ".recording");
  }

  private void vary(LocalCluster cluster, QuarryClient client, int second) {
    if (second == LISTENER_STOPS_AT) {
      cluster.process(LISTENER_ID).handle().destroy();
    }
    if (second % TURN_SECONDS == 0) {
      try {
        client.admin().transferLeader(second / TURN_SECONDS % 2 == 0 ? VOTER_ID : "voter-2");
      } catch (QuarryException e) {
        // A busy machine may miss a turn, which costs the profile little.
        command.commandLine().getErr().println("The lead did not move: " + e.getMessage());
      }
    }
  }
}
