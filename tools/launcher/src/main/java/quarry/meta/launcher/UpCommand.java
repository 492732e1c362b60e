package quarry.meta.launcher;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import quarry.meta.ledgerview.billing.PeriodLength;

/** {@code quarry-meta up}. */
@Command(
    name = "up",
    sortOptions = false,
    description = {
      "Start or restart a local cluster and Ledgerview, one process each.",
      "Stays in the foreground, restarts nothing, and stops the processes on SIGINT or SIGTERM."
          + " Once all are ready, writes DIR/cluster.json."
    })
public final class UpCommand implements Callable<Integer> {
  public static final int DEFAULT_BASE_PORT = 7100;

  @Spec CommandSpec command;

  @Option(names = "--dir", required = true, description = "Holds the data, settings and logs.")
  Path dir;

  @Option(names = "--voters", paramLabel = "N", description = "Default: 5. Fixed once created.")
  @Nullable Integer voters;

  @Option(names = "--listeners", paramLabel = "N", description = "Default: 3, or as last time.")
  @Nullable Integer listeners;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "Each node takes three ports from here upward. Default: 7100.")
  @Nullable Integer basePort;

  @Option(
      names = "--log-retention",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "Log for each node to keep, such as 64MiB or 2g. Default: a share of the disk.")
  @Nullable Long logRetention;

  @Option(
      names = "--billing-period",
      paramLabel = "DURATION",
      converter = PeriodLengthConverter.class,
      description = PeriodLengthConverter.DESCRIPTION)
  @Nullable PeriodLength billingPeriod;

  @Option(
      names = "--host",
      split = ",",
      paramLabel = "NAME",
      description = "Names under which S3 clients call the nodes, besides localhost.")
  List<String> hosts = new ArrayList<>();

  @Option(names = "--small", description = "Use 256 MiB heaps, to fit many nodes on one machine.")
  boolean small;

  @Option(names = "--jvm-flag", paramLabel = "FLAG", description = "For every node. Repeatable.")
  List<String> jvmFlags = new ArrayList<>();

  @Option(names = "--voter-cores", paramLabel = "LIST", description = "Pin the voters, as in 0-7.")
  @Nullable String voterCores;

  @Option(
      names = "--listener-cores",
      paramLabel = "LIST",
      split = ":",
      description = "Pin each listener in turn, as in 8-9:10-11:12-13.")
  List<String> listenerCores = new ArrayList<>();

  @Option(names = "--ledgerview-cores", paramLabel = "LIST", description = "Pin Ledgerview.")
  @Nullable String ledgerviewCores;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PrintWriter out = command.commandLine().getOut();
    ClusterSpec spec =
        new ClusterSpec(dir)
            .voters(voters)
            .listeners(listeners)
            .basePort(basePort)
            .defaultBasePort(DEFAULT_BASE_PORT)
            .logRetention(logRetention)
            .billingPeriod(billingPeriod)
            .hosts(hosts)
            .progress(step -> out.println("  " + step))
            .jvmFlags(jvmFlags)
            .cores(new ClusterSpec.Cores(voterCores, listenerCores, ledgerviewCores));
    out.println("Starting the cluster in " + spec.dir);
    try (LocalCluster cluster = LocalCluster.start(small ? spec.small() : spec)) {
      for (ClusterFile.Node node : cluster.describe().nodes()) {
        out.printf(
            "  %-12s %s  JSON and status page %s  S3 %s%n",
            node.id(), node.address(), node.http(), node.s3());
      }
      out.println("Ready; see " + ClusterFile.in(spec.dir) + ". Press Ctrl-C to stop.");
      for (ChildProcess child : cluster.processes()) {
        child.onExit().thenAccept(code -> out.println(child.id() + " ended with code " + code));
      }
      // Only a signal ends this, and the cluster's shutdown hook then stops the processes.
      new CountDownLatch(1).await();
    }
    return 0;
  }
}
