package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.client.QuarryClient;
import quarry.meta.remote.OldStore;
import quarry.meta.transfer.Cutover;
import quarry.meta.transfer.ImportOptions;

@Command(
    name = "cutover",
    description = {
      "Check that the records can replace the old store's index, and then finish the migration.",
      "The exit code is 4 if any bucket of the inventories is refused, and none is then finished."
    })
final class CutoverCommand extends ClientCommand {
  @Mixin private InputOptions input;
  @Mixin private StoreOptions store;

  @Option(
      names = "--paused-at",
      required = true,
      paramLabel = "TIME",
      converter = PastOptions.TimeConverter.class,
      description =
          "When the old store's last write ended. The inventory must be begun after that.")
  private Instant pausedAt = Instant.MAX;

  @Option(
      names = "--as-of",
      paramLabel = "TIME",
      converter = PastOptions.TimeConverter.class,
      description = "When the store began the inventory, unless a manifest says so.")
  private @Nullable Instant asOf;

  @Option(
      names = "--state-dir",
      paramLabel = "D",
      description = "An existing folder in which to sort the rows. Default: here.")
  private Path stateDir = Path.of(".");

  /** Rides out an election or a stalled disk. */
  @Override
  Duration usualTimeout() {
    return Duration.ofMinutes(1);
  }

  @Override
  int run(QuarryClient client) throws IOException {
    ImportOptions options =
        input.toOptions(false, false, ImportOptions.DEFAULT_MAX_BAD_ROWS).withAge(asOf, false);
    SortedMap<String, List<String>> obstacles;
    try (OldStore old = new OldStore(store.endpoint("read the buckets' settings"), 1);
        ProgressBar progress = new ProgressBar(output.err())) {
      obstacles =
          new Cutover(reached(client), old::featuresOf, pausedAt)
              .check(input.files, options, progress, stateDir);
    }
    // Finishing one bucket could free a blob that a row of another has yet to name.
    boolean isReady = obstacles.values().stream().allMatch(List::isEmpty);
    obstacles.forEach(
        (name, found) -> {
          if (isReady) {
            client.migrations().finish(name);
            output.noteDone(
                "Some migrations have ended. The same command is safe to repeat.", Output.object());
          }
          output.print(
              () -> describe(name, found, isReady),
              () ->
                  Output.object()
                      .put("bucket", name)
                      .put("finished", isReady)
                      .putPOJO("obstacles", found));
        });
    return isReady ? ExitCode.OK : ExitCode.CONFLICT;
  }

  private static String describe(String name, List<String> obstacles, boolean isFinished) {
    if (isFinished) {
      return name + " is ready for the new store, and its migration has ended";
    }
    return obstacles.isEmpty()
        ? name + " is ready, but waits for the other buckets"
        : name + " is refused:\n  " + String.join("\n  ", obstacles);
  }
}
