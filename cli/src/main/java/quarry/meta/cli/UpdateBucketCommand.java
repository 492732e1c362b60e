package quarry.meta.cli;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.QuarryClient;
import quarry.meta.remote.StoreEndpoint;

@Command(description = "Change the settings of one or more buckets.")
final class UpdateBucketCommand extends ClientCommand {
  @Mixin private BucketSelection buckets;

  @Option(
      names = "--complete",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "true|false",
      description =
          "Whether an object exists exactly when its record does. The proxy lets listeners answer"
              + " only for such buckets. Each is marked only once that is proved through --store,"
              + " and the exit code is 4 if one fails.")
  private @Nullable Boolean complete;

  @Mixin private StoreOptions store;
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
          "give --owner, --quota-bytes, --quota-objects, --setting, --versioning or --complete");
    }
    BucketUpdate update = settings.toUpdate();
    update = complete == null ? update : update.complete(complete);
    if (Boolean.TRUE.equals(complete)) {
      StoreEndpoint endpoint = store.endpoint("prove that the store answers from the records");
      long failed =
          new MarkProofs(client, output).apply(endpoint, buckets.names(client), update, ifId);
      return failed == 0 ? ExitCode.OK : ExitCode.CONFLICT;
    } else if (store.isGiven()) {
      throw new IllegalArgumentException("--store goes only with --complete");
    }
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
