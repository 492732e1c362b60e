package quarry.meta.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import java.util.function.IntConsumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import quarry.meta.launcher.ChildProcess;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;

/** {@code quarry-meta demo}. */
@Command(
    name = "demo",
    description = {
      "Show a temporary local cluster at work, in about a minute (longer on 2 cores).",
      "Starts 5 voters, 3 listeners and Ledgerview, loads a million keys, reads and writes while"
          + " killing the leader, and checks every answer and Ledgerview's totals."
    })
public final class DemoCommand implements Callable<Integer> {
  private static final int KEYS = 1_000_000;
  private static final int WARM_UP_SECONDS = 12;
  private static final int SECONDS = 20;
  private static final int KILL_SECOND = 8;

  /** With fewer cores, nine optimizing compilers would cost more than a minute's run gains. */
  private static final int CORES_FOR_FULL_JVMS = 8;

  @Spec CommandSpec command;
  @Mixin OutputOptions output;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    PrintWriter out = command.commandLine().getOut();
    Path dir = Files.createTempDirectory("quarry-meta-demo-");
    out.println("Starting 5 voters, 3 listeners and Ledgerview in " + dir);
    LocalMix mix = new LocalMix(KEYS, WARM_UP_SECONDS, SECONDS);
    int cores = Runtime.getRuntime().availableProcessors();
    ClusterSpec spec = new ClusterSpec(dir);
    try (LocalCluster cluster =
        LocalCluster.start(cores < CORES_FOR_FULL_JVMS ? spec.small() : spec)) {
      int exitCode = output.present(mix.run(cluster, killLeader(cluster, out), out), out);
      if (exitCode == 0) {
        cluster.discard();
      } else {
        command.commandLine().getErr().println("The demo FAILED. Its logs and data are in " + dir);
      }
      return exitCode;
    }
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
