package quarry.meta.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.sql.SQLException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.function.IntConsumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Layout;
import quarry.meta.bench.load.Clients;
import quarry.meta.bench.load.LedgerviewTables;
import quarry.meta.bench.load.Loader;
import quarry.meta.bench.load.Plan;
import quarry.meta.bench.load.Run;
import quarry.meta.bench.load.Sessions;
import quarry.meta.bench.load.Workload;
import quarry.meta.bench.report.Result;
import quarry.meta.bench.report.Totals;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.routing.RoutingOptions;
import quarry.meta.launcher.ChildProcess;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;

/** {@code quarry-meta demo}. */
@Command(
    name = "demo",
    description = {
      "Run the main job on a temporary local cluster, in about a minute (longer on 2 cores).",
      "Starts 5 voters, 3 listeners and Ledgerview, loads a million keys, reads and writes while"
          + " killing the leader, and checks every answer and Ledgerview's totals."
    })
public final class DemoCommand implements Callable<Integer> {
  private static final int KEYS = 1_000_000;
  private static final int WARM_UP_SECONDS = 12;
  private static final int SECONDS = 20;
  private static final int KILL_SECOND = 8;
  private static final int CONNECTIONS = 200;

  // Ten processes share this machine, so the rates follow its size, up to Quarry's write rate.
  private static final int READS_PER_CORE = 2500;
  private static final int WRITES_PER_CORE = 625;
  private static final int MAX_CORES = 32;

  /** With fewer cores, nine optimizing compilers would cost more than a minute's run gains. */
  private static final int CORES_FOR_FULL_JVMS = 8;

  @Spec CommandSpec command;
  @Mixin OutputOptions output;

  private final int cores = Math.min(Runtime.getRuntime().availableProcessors(), MAX_CORES);

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    PrintWriter out = command.commandLine().getOut();
    Path dir = Files.createTempDirectory("quarry-meta-demo-");
    out.println("Starting 5 voters, 3 listeners and Ledgerview in " + dir);
    ClusterSpec spec = new ClusterSpec(dir);
    try (LocalCluster cluster =
        LocalCluster.start(cores < CORES_FOR_FULL_JVMS ? spec.small() : spec)) {
      int exitCode = output.present(run(cluster, out), out);
      if (exitCode == 0) {
        cluster.discard();
      } else {
        command.commandLine().getErr().println("The demo FAILED. Its logs and data are in " + dir);
      }
      return exitCode;
    }
  }

  private Result run(LocalCluster cluster, PrintWriter out)
      throws IOException, SQLException, InterruptedException {
    Plan plan = plan();
    ClusterFile file = cluster.describe();
    String database = Objects.requireNonNull(file.ledgerview()).database();
    try (LedgerviewTables ledgerview = new LedgerviewTables(database);
        Clients clients =
            new Clients(
                QuarryClient.builder(file.addresses()),
                CONNECTIONS,
                RoutingOptions.DEFAULT_MAX_LISTENERS,
                Clients.threadsFor(plan.reads()))) {
      Sessions sessions = clients.sessions();
      Totals loaded =
          new Loader(plan.dataset(), false, sessions, out::println).loadOrAwait(plan.shard());
      return new Run(plan, sessions, ledgerview, out::println)
          .run(loaded, killLeader(cluster, out));
    }
  }

  private Plan plan() {
    return new Plan(
        Workload.MIX,
        new Dataset(Layout.LAKE, KEYS),
        READS_PER_CORE * cores,
        WRITES_PER_CORE * cores,
        WARM_UP_SECONDS,
        SECONDS,
        new SecureRandom().nextInt(Integer.MAX_VALUE),
        Plan.Shard.ONLY,
        1,
        null);
  }

  private static IntConsumer killLeader(LocalCluster cluster, PrintWriter out) {
    return second -> {
      if (second == KILL_SECOND) {
        try {
          ChildProcess leader = cluster.awaitLeader();
          out.printf("  %3d s: killing the leader, %s, with SIGKILL%n", second, leader.id());
          leader.kill();
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
          Thread.currentThread().interrupt();
        }
      }
    };
  }
}
