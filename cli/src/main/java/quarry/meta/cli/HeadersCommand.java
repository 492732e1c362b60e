package quarry.meta.cli;

import java.io.IOException;
import java.time.Duration;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.client.QuarryClient;
import quarry.meta.remote.OldStore;
import quarry.meta.transfer.HeaderCopier;
import quarry.meta.transfer.Throttle;

@Command(
    name = "headers",
    description = {
      "Copy each object's headers from the old store into its record.",
      "If it stops, run it again. The exit code is 4 if any record still lacks its headers."
    })
final class HeadersCommand extends ClientCommand {
  @Mixin private BucketSelection buckets;
  @Mixin private StoreOptions store;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "The most HEADs a second. Default: ${DEFAULT-VALUE}.")
  private int rate = 1000;

  /** Rides out an election or a stalled disk. */
  @Override
  Duration usualTimeout() {
    return Duration.ofMinutes(1);
  }

  @Override
  int run(QuarryClient client) throws IOException {
    long left = 0;
    try (OldStore old = new OldStore(store.endpoint("read the headers"), Throttle.CONNECTIONS);
        ProgressBar progress = new ProgressBar(output.err())) {
      HeaderCopier copier = new HeaderCopier(client, old::head, rate, progress);
      try {
        for (String name : buckets.names(client)) {
          old.requireBucket(name);
          HeaderCopier.Result result = copier.copy(name);
          left += result.left();
          print(name, result);
        }
      } finally {
        if (copier.hasWritten()) {
          output.noteDone("Some headers were copied. The same command goes on.", Output.object());
        }
      }
    }
    return left == 0 ? ExitCode.OK : ExitCode.CONFLICT;
  }

  private void print(String name, HeaderCopier.Result result) {
    output.print(
        () ->
            String.format(
                Locale.ROOT,
                "%s: copied the headers of %,d objects; %,d had them, %,d still lack them",
                name,
                result.copied(),
                result.present(),
                result.left()),
        () ->
            Output.object()
                .put("bucket", name)
                .put("copied", result.copied())
                .put("present", result.present())
                .put("left", result.left()));
  }
}
