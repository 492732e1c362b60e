package quarry.meta.cli;

import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import quarry.meta.client.QuarryClient;

@Command(description = "Make a bucket.")
final class MakeBucketCommand extends ClientCommand {
  @Parameters(paramLabel = "BUCKET", description = "3 to 63 of a-z, 0-9, dots and hyphens.")
  private String bucket;

  @Mixin private BucketSettingOptions settings;

  @Override
  int run(QuarryClient client) throws IOException {
    String name = ObjectPath.bucket(bucket);
    output.printReceipt(
        "Made " + name,
        settings.isEmpty()
            ? client.createBucket(name)
            : client.createBucket(name, settings.toUpdate()));
    return ExitCode.OK;
  }
}
