package quarry.meta.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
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
    return results.stream().allMatch(BucketComparison::agrees) ? ExitCode.OK : ExitCode.CONFLICT;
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
    output.print(() -> describe(result), () -> json(result));
  }

  private ObjectNode json(BucketComparison result) {
    ObjectNode json =
        withCounts(Output.object().put("bucket", result.bucket()), result)
            .put("withoutContentType", result.withoutContentType())
            .put("cleared", cleared.contains(result.bucket()));
    result.versions().ifPresent(versions -> withCounts(json.putObject("oldVersions"), versions));
    return result.versionsNotKept() > 0
        ? json.put("oldVersionsNotKept", result.versionsNotKept())
        : json;
  }

  private static ObjectNode withCounts(ObjectNode json, BucketComparison result) {
    return json.put("same", result.same())
        .put("changed", result.changed())
        .put("different", result.different())
        .put("undecided", result.undecided());
  }

  private static String counts(String label, BucketComparison result) {
    return String.format(
        Locale.ROOT,
        "%s: %,d the same, %,d changed since the inventory, %,d different, %,d undecided",
        label,
        result.same(),
        result.changed(),
        result.different(),
        result.undecided());
  }

  private String describe(BucketComparison result) {
    String text =
        counts(result.bucket(), result)
            + result.versions().map(versions -> counts("\n  Old versions", versions)).orElse("");
    if (result.versionsNotKept() > 0) {
      text +=
          String.format(
              Locale.ROOT,
              "\n  Old versions that were not compared, since the bucket keeps none: %,d",
              result.versionsNotKept());
    }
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
