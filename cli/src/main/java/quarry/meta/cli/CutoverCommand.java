package quarry.meta.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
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
import quarry.meta.transfer.Throttle;

@Command(
    name = "cutover",
    description = {
      "Check that the records can replace the old store's index, and then finish the migration.",
      "The exit code is 4 if any bucket of the inventories is refused, and none is then finished."
    })
final class CutoverCommand extends ComparingCommand {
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
      names = "--new-store",
      required = true,
      paramLabel = "URL",
      description = "The own S3 endpoint of the store that takes over. --store is the old one's.")
  private URI newStore = URI.create("");

  @Option(names = "--new-store-ca", paramLabel = "FILE", description = "As --store-ca, for it.")
  private @Nullable Path newAuthorities;

  @Option(
      names = "--new-store-profile",
      paramLabel = "NAME",
      description = "The AWS profile with its keys, if those are not the old store's.")
  private String newProfile = "";

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "The most requests a second to each store. Default: ${DEFAULT-VALUE}.")
  private int rate = 1000;

  @Override
  int run(QuarryClient client) throws IOException {
    SortedMap<String, List<String>> obstacles;
    try (OldStore old =
            new OldStore(store.endpoint("read the old store's settings"), Throttle.CONNECTIONS);
        NewStoreProbe next =
            new NewStoreProbe(client, StoreOptions.endpoint(newStore, newAuthorities, newProfile));
        ProgressBar progress = new ProgressBar(output.err())) {
      obstacles =
          new Cutover(client, old, next, pausedAt, rate, progress)
              .check(comparer(client, progress, _ -> {}), stateDir);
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
