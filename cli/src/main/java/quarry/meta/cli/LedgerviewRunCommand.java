package quarry.meta.cli;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.client.UnavailableException;
import quarry.meta.files.Presence;
import quarry.meta.follow.SourceReader;
import quarry.meta.launcher.PeriodLengthConverter;
import quarry.meta.ledgerview.billing.MeterOptions;
import quarry.meta.ledgerview.billing.PeriodLength;
import quarry.meta.ledgerview.host.ClientSource;
import quarry.meta.ledgerview.host.MirrorMetrics;
import quarry.meta.ledgerview.host.MirrorThreads;
import quarry.meta.ledgerview.host.StoredArchive;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.jdbc.Dialect;
import quarry.meta.ledgerview.view.View;
import quarry.meta.remote.Location;

/**
 * Runs the mirror. It may be killed at any moment, but a signal first lets it close the database,
 * which leaves an SQLite file whole without its write-ahead log.
 */
@Command(
    name = "run",
    description = {
      "Build the views and keep them in step with the log, until stopped.",
      "Waits for a cluster or database that is down."
    })
final class LedgerviewRunCommand extends LedgerviewSubcommand {
  private static final Logger LOG = LoggerFactory.getLogger("ledgerview");
  private static final long RETRY_MS = 200;

  @Mixin private ViewOptions.Defining viewOptions;

  /**
   * Lets SQL select single objects. It is off because at 20,000 writes a second it keeps a SQLite
   * writer busy for most of each second, and totals and bills do not need it. Turn it on for
   * reports that need keys. See journal/ledgerview-speed.md.
   */
  @Option(names = "--inventory", description = "Also keep `objects`, with one row per object.")
  private boolean inventory;

  @Option(
      names = "--billing-period",
      paramLabel = "DURATION",
      converter = PeriodLengthConverter.class,
      description = PeriodLengthConverter.DESCRIPTION)
  private @Nullable PeriodLength billingPeriod;

  @Option(
      names = "--archive",
      paramLabel = "FOLDER|S3_URL",
      description = "Where billing finds entries that have left the log; see `archive`.")
  private @Nullable Location archiveLocation;

  @Mixin private ScratchOption scratch;
  @Mixin private MetricsOptions metricsOptions;

  @Override
  int run() throws IOException, ExecutionException {
    List<View> views = viewOptions.toRun(inventory);
    if (billingPeriod != null && !billingPeriod.fitsMonths()) {
      LOG.warn(
          "This billing period does not divide a day, so `ledgerview bill` will refuse months");
    }
    if (archiveLocation instanceof Location.Local(Path folder) && !Presence.isDirectory(folder)) {
      LOG.warn("There is no archive in {} yet", archiveLocation);
    }
    Path scratchFolder = scratch.folder();
    Dialect dialect = database();
    MirrorMetrics metrics = new MirrorMetrics(views);
    try (StopSignal _ = new StopSignal(Thread.currentThread()::interrupt);
        Closeable _ = metricsOptions.serve(metrics::serve);
        Database database = new Database(dialect)) {
      try (ClientSource source = awaitCluster();
          StoredArchive archive =
              archiveLocation == null
                  ? null
                  : new StoredArchive(archiveLocation, new SourceReader(source))) {
        LOG.info("Mirroring cluster {} into {}", source.clusterId(), dialect);
        MeterOptions billing = new MeterOptions(billingPeriod, archive);
        MirrorThreads.run(
            views, billing, archiveLocation, scratchFolder, source, database, metrics);
      } catch (InterruptedException e) {
        database.takeUpLogs();
        LOG.info("Stopped");
      }
    }
    return ExitCode.OK;
  }

  /** A database that cannot be read yet may turn out to have a history. */
  private long awaitHistory() throws IOException, InterruptedException {
    Dialect dialect = database();
    long history = knownHistory();
    while (history == 0) {
      long voted = SeedPoll.await(cluster, () -> DatabaseSnapshot.historyIdOf(dialect) != 0);
      history = voted != 0 ? voted : knownHistory();
    }
    return history;
  }

  private ClientSource awaitCluster() throws IOException, InterruptedException {
    while (true) {
      try {
        return connectTo(awaitHistory());
      } catch (UnavailableException e) {
        LOG.warn("Waiting for the cluster: {}", e.getMessage());
        Thread.sleep(RETRY_MS);
      } catch (RuntimeException e) {
        if (Thread.interrupted()) {
          throw new InterruptedException("stopped while it connected");
        }
        throw e;
      }
    }
  }
}
