package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.client.BucketInfo;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.QuarryClient;
import quarry.meta.transfer.BucketComparison;
import quarry.meta.transfer.Comparer;
import quarry.meta.transfer.ImportOptions;

@Command(
    description = {
      "Compare buckets with the store's inventory.",
      "Writes since the inventory began are allowed for. A bucket that really differs loses its"
          + " mark as complete. The exit code is 4 if any key differs or cannot be judged."
    })
final class CompareCommand extends ClientCommand {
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
  private Path stateDir = Path.of(".");

  private final Set<String> cleared = new HashSet<>();

  /** Rides out an election or a stalled disk. */
  @Override
  Duration usualTimeout() {
    return Duration.ofMinutes(1);
  }

  @Override
  int run(QuarryClient client) throws IOException {
    ImportOptions options =
        input.toOptions(false, false, ImportOptions.DEFAULT_MAX_BAD_ROWS).withAge(asOf, false);
    List<BucketComparison> results;
    try (ProgressBar progress = new ProgressBar(output.err())) {
      results =
          new Comparer(
                  reached(client),
                  input.files,
                  options,
                  progress,
                  bucket -> clearMark(client, bucket))
              .compare(stateDir);
    }
    results.forEach(this::print);
    return results.stream().allMatch(result -> result.different() + result.undecided() == 0)
        ? ExitCode.OK
        : ExitCode.CONFLICT;
  }

  private void clearMark(QuarryClient client, String bucket) {
    if (client.statBucket(bucket).filter(BucketInfo::complete).isPresent()) {
      client.updateBucket(bucket, BucketUpdate.of().complete(false));
      cleared.add(bucket);
      output.noteDone(
          "Cleared the mark of " + cleared.size() + " of the buckets, because they differ.",
          Output.object().put("cleared", cleared.size()));
    }
  }

  private void print(BucketComparison result) {
    output.print(
        () -> describe(result),
        () ->
            Output.object()
                .put("bucket", result.bucket())
                .put("same", result.same())
                .put("changed", result.changed())
                .put("different", result.different())
                .put("undecided", result.undecided())
                .put("withoutContentType", result.withoutContentType())
                .put("cleared", cleared.contains(result.bucket())));
  }

  private String describe(BucketComparison result) {
    String text =
        String.format(
            Locale.ROOT,
            "%s: %,d the same, %,d changed since the inventory, %,d different, %,d undecided",
            result.bucket(),
            result.same(),
            result.changed(),
            result.different(),
            result.undecided());
    if (result.withoutContentType() > 0) {
      text +=
          String.format(
              Locale.ROOT,
              "\n  Records with no content type, whose HEAD may lack the store's headers: %,d",
              result.withoutContentType());
    }
    return cleared.contains(result.bucket())
        ? text + "\n  The bucket is no longer marked complete"
        : text;
  }
}
