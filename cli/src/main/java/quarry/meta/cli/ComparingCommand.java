package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.client.QuarryClient;
import quarry.meta.transfer.Comparer;
import quarry.meta.transfer.ImportOptions;

/** A command that compares buckets with inventories. */
abstract class ComparingCommand extends ClientCommand {
  @Mixin private InputOptions input;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      converter = PastOptions.TimeConverter.class,
      description =
          "When the store began the inventory, such as 2027-01-06T09:30:00Z. Beside a manifest,"
              + " the earlier of the two times counts.")
  private @Nullable Instant asOf;

  @Option(
      names = "--state-dir",
      paramLabel = "D",
      description = "An existing folder in which to sort the rows. Default: here.")
  Path stateDir = Path.of(".");

  /** Rides out an election or a stalled disk. */
  @Override
  Duration usualTimeout() {
    return Duration.ofMinutes(1);
  }

  Comparer comparer(QuarryClient client, ProgressBar progress, Consumer<String> onDifferingBucket)
      throws IOException {
    ImportOptions options =
        input.toOptions(false, false, ImportOptions.DEFAULT_MAX_BAD_ROWS).withAge(asOf, false);
    return new Comparer(reached(client), input.files, options, progress, onDifferingBucket);
  }
}
