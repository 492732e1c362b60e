package quarry.meta.cli;

import java.io.IOException;
import java.time.Instant;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quarry.meta.follow.WitnessedTime;
import quarry.meta.ledgerview.sql.Database;

/** The operator's word that a disagreement about the time was no fault of the voters' clocks. */
@Command(
    name = "confirm-clocks",
    description = {
      "Make the periods exact whose times only a mirror's clock disputed.",
      "Use it once you know that the voters' clocks were right. Mirrors may be running."
    })
final class LedgerviewConfirmCommand extends LedgerviewSubcommand {
  @Option(
      names = "--since",
      required = true,
      paramLabel = "TIME",
      converter = PastOptions.TimeConverter.class,
      description = "The voters' clocks have been right since this time.")
  private Instant since;

  record Report(long agreedMs, boolean stillDisputed) {}

  @Override
  int run() throws IOException {
    WitnessedTime witnessed;
    try (Database database = new Database(database())) {
      witnessed = database.vouchForClocksSince(since.toEpochMilli());
    }
    Instant until = Instant.ofEpochMilli(witnessed.agreedMs());
    print(
        new Report(witnessed.agreedMs(), witnessed.isDisputed()),
        witnessed.isDisputed()
            ? ("No mirror's clock has agreed with the log since %s, so later periods stay"
                    + " provisional. Set the wrong clock, let a mirror run, and repeat this.")
                .formatted(until)
            : "No time since %s is disputed now.".formatted(since));
    return witnessed.isDisputed() ? ExitCode.FAILED : ExitCode.OK;
  }
}
