package quarry.meta.cli;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import picocli.CommandLine.Command;
import quarry.meta.client.BucketInfo;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.QuarryClient;
import quarry.meta.transfer.BucketComparison;

@Command(
    description = {
      "Compare buckets with the store's inventory.",
      "Writes since the inventory began are allowed for. A bucket that really differs loses its"
          + " mark as complete. The exit code is 4 if any key differs or cannot be judged."
    })
final class CompareCommand extends ComparingCommand {
  private final Set<String> cleared = new HashSet<>();

  @Override
  int run(QuarryClient client) throws IOException {
    List<BucketComparison> results;
    try (ProgressBar progress = new ProgressBar(output.err())) {
      results = comparer(client, progress, bucket -> clearMark(client, bucket)).compare(stateDir);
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
              "\n  Records with no content type, whose HEADs the proxy leaves to the store: %,d",
              result.withoutContentType());
    }
    return cleared.contains(result.bucket())
        ? text + "\n  The bucket is no longer marked complete"
        : text;
  }
}
