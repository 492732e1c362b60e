package quarry.meta.cli;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.client.UnavailableException;
import quarry.meta.ledgerview.host.ClientSource;
import quarry.meta.ledgerview.host.MirrorMetrics;
import quarry.meta.ledgerview.host.MirrorThreads;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.Dialect;
import quarry.meta.ledgerview.view.View;

/** Runs the mirror. It has no orderly stop, since being killed at any moment is just as good. */
@Command(
    name = "run",
    description = {
      "Build the views and keep them in step with the log, until stopped.",
      "Waits for a cluster or database that is down."
    })
final class LedgerviewRunCommand extends LedgerviewSubcommand {
  private static final Logger LOG = LoggerFactory.getLogger("ledgerview");
  private static final long RETRY_MS = 200;

  @Mixin private ViewOptions viewOptions;

  @Option(names = "--inventory", description = "Also keep `objects`, with one row per object.")
  private boolean inventory;

  @Option(
      names = "--prefix-depth",
      paramLabel = "N",
      defaultValue = "1",
      description = "Path segments in prefix_usage; a change rebuilds it. Default: 1.")
  private int prefixDepth;

  @Option(names = "--metrics-port", paramLabel = "PORT", description = "Serve /metrics here.")
  private @Nullable Integer metricsPort;

  @Option(
      names = "--metrics-host",
      paramLabel = "HOST",
      defaultValue = "127.0.0.1",
      description = "The address for --metrics-port. Default: ${DEFAULT-VALUE}.")
  private String metricsHost;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    List<View> views = viewOptions.toRun(prefixDepth, inventory);
    Dialect dialect = database();
    MirrorMetrics metrics = new MirrorMetrics();
    try (Closeable _ = metricsPort == null ? null : metrics.serve(metricsHost, metricsPort);
        ClientSource source = awaitCluster();
        Database database = new Database(dialect)) {
      LOG.info("Mirroring cluster {} into {}", source.clusterId(), dialect);
      MirrorThreads.run(views, source, database, metrics);
    }
    return ExitCode.OK;
  }

  private ClientSource awaitCluster() throws IOException, InterruptedException {
    while (true) {
      try {
        return connect();
      } catch (UnavailableException e) {
        LOG.warn("Waiting for the cluster: {}", e.getMessage());
        Thread.sleep(RETRY_MS);
      }
    }
  }
}
