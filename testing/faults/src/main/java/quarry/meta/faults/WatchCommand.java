package quarry.meta.faults;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import quarry.meta.client.QuarryClient;
import quarry.meta.faults.history.Recorder;
import quarry.meta.faults.workload.Target;
import quarry.meta.faults.workload.Workload;
import quarry.meta.launcher.ClusterOptions;
import quarry.meta.protocol.wire.Directory;

/** The clients and the checkers alone, for a cluster that someone else is breaking. */
@Command(
    name = "watch",
    description = {
      "Record and check a history on a running cluster, injecting no faults.",
      "Writes only to new buckets named faults-*, which it leaves behind."
    })
final class WatchCommand implements Callable<Integer> {
  /** Each gets clients of its own, so a thousand would swamp this process. */
  private static final int MAX_PROBED_LISTENERS = 24;

  @Spec private CommandSpec spec;
  @Mixin private TrafficOptions traffic;

  @Mixin private ClusterOptions cluster;

  @Option(names = "--history", required = true, description = "A new file to record in.")
  private Path history;

  @Option(
      names = "--ledgerview",
      paramLabel = "DATABASE",
      description = "Ledgerview's SQLite file or JDBC URL, to check its views too.")
  private @Nullable String ledgerview;

  @Option(names = "--max-lag-ms", description = "The nodes' lag limit. Default: 2000.")
  private long lagLimitMs = 2000;

  @Option(
      names = "--authority",
      paramLabel = "FOLDER",
      description = "The folder that 'init' made, to add and revoke credentials named faults-*.")
  private @Nullable Path authority;

  @Option(
      names = "--operators",
      description =
          "With --authority: also add a tenant, and rotate the root secret, which ends every"
              + " earlier token. The nodes and --credentials must read theirs from that folder.")
  private boolean operators;

  @Override
  public Integer call() throws IOException, InterruptedException, SQLException {
    traffic.validate(spec.commandLine());
    cluster.requireNamed(spec.commandLine());
    if (operators && authority == null) {
      throw new ParameterException(spec.commandLine(), "--operators needs --authority");
    }
    PrintWriter out = spec.commandLine().getOut();
    Target target =
        new Target(
            cluster.seeds(),
            nodes(),
            List.of(),
            cluster.credentials(),
            null,
            ledgerview,
            null,
            null,
            lagLimitMs);
    try (Recorder recorder = new Recorder(history);
        Workload workload = new Workload(target, recorder, traffic.seed, traffic.large)) {
      workload.start(traffic.rate);
      if (authority != null) {
        workload.startRevoking(authority);
        if (operators) {
          workload.startRotating(authority);
        }
      }
      out.printf(
          "Recording, with %d nodes that must all serve at the end%n", target.nodes().size());
      Thread.sleep(traffic.duration());
      workload.finish();
    }
    return CheckCommand.check(history, out);
  }

  private List<Target.Node> nodes() throws IOException {
    try (QuarryClient client = cluster.builder().build()) {
      client.readIndex();
      Directory directory = client.admin().directory();
      return Stream.concat(
              directory.getVotersList().stream(),
              directory.getListenersList().stream().limit(MAX_PROBED_LISTENERS))
          .map(node -> new Target.Node(node.getId(), node.getAddress()))
          .toList();
    }
  }
}
