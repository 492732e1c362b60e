package quarry.meta.cli;

import java.io.IOException;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.archive.Archive;
import quarry.meta.ledgerview.audit.PeriodRepair;
import quarry.meta.ledgerview.billing.ClosedPeriod;
import quarry.meta.ledgerview.sql.Database;
import quarry.meta.ledgerview.sql.periods.AdoptionTable.Served;
import quarry.meta.remote.Location;

/**
 * Does once what {@code ledgerview run --archive} does all the time, and with any cluster's
 * archive.
 */
@Command(
    name = "repair",
    description = {
      "Complete the incomplete billing periods whose sums an archive proves.",
      "No cluster is needed, and mirrors may be running."
    })
final class LedgerviewRepairCommand extends LedgerviewSubcommand {
  @Option(
      names = "--archive",
      required = true,
      paramLabel = "FOLDER|S3_URL",
      description = "The archive of this cluster, or of one that the database mirrored before.")
  private Location location;

  @Mixin private ServedSince servedSince;

  @Option(
      names = "--served-until",
      paramLabel = "TIME",
      converter = PastOptions.TimeConverter.class,
      description = "Until when a former cluster alone took writes. Its archive needs this.")
  private @Nullable Instant servedUntil;

  record Tried(long startMs, long endMs, boolean complete, @Nullable String problem) {}

  record Report(long completed, long incomplete) {}

  private long completed;
  private long incomplete;

  @Override
  int run() throws IOException {
    long untilMs = servedUntil == null ? Long.MIN_VALUE : servedUntil.toEpochMilli();
    try (Database database = new Database(database())) {
      new PeriodRepair(database, new Served(servedSince.millis(), untilMs))
          .run(Archive.open(location), this::report);
    }
    print(
        new Report(completed, incomplete),
        "Periods completed: %,d. Still incomplete: %,d.".formatted(completed, incomplete));
    return incomplete == 0 ? ExitCode.OK : ExitCode.FAILED;
  }

  private void report(PeriodRepair.Result result) {
    ClosedPeriod period = result.period();
    boolean isComplete = result.problem() == null;
    completed += isComplete ? 1 : 0;
    incomplete += isComplete ? 0 : 1;
    print(
        new Tried(period.startMs(), period.endMs(), isComplete, result.problem()),
        period.span()
            + ": "
            + (isComplete ? "completed" : "stays incomplete: " + result.problem()));
  }
}
