package quarry.meta.cli;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.QuarryClient;

@Command(description = "Change the settings of one or more buckets.")
final class UpdateBucketCommand extends ClientCommand {
  @Mixin private BucketSelection buckets;

  @Option(
      names = "--complete",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "true|false",
      description =
          "Whether quarry-meta has a record of every object that the store has in the bucket. The"
              + " proxy lets listeners answer only for such buckets. Check with 'compare' first.")
  private @Nullable Boolean complete;

  @Mixin private BucketSettingOptions settings;

  @Option(
      names = "--if-id",
      paramLabel = "ID",
      description = "Only if the bucket has this id, and so is not a later one of the same name.")
  private @Nullable Long ifId;

  @Override
  int run(QuarryClient client) throws IOException {
    if (complete == null && settings.isEmpty()) {
      throw new IllegalArgumentException(
          "give --owner, --quota-bytes, --quota-objects, --setting or --complete");
    }
    BucketUpdate update = settings.toUpdate();
    update = complete == null ? update : update.complete(complete);
    update = ifId == null ? update : update.ifId(ifId);
    new BucketUpdates(client, output)
        .apply(
            buckets.names(client),
            update,
            (name, receipt) ->
                output.print(
                    () -> "Updated " + name + " at index " + receipt.index(),
                    () -> Output.object().put("bucket", name).put("index", receipt.index())));
    return ExitCode.OK;
  }
}
