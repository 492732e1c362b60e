package quarry.meta.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import quarry.meta.client.QuarryClient;

@Command(description = "Make a bucket.")
final class MakeBucketCommand extends ClientCommand {
  @Parameters(paramLabel = "BUCKET", description = "3 to 63 of a-z, 0-9, dots and hyphens.")
  private String bucket;

  @Override
  int run(QuarryClient client) {
    String name = ObjectPath.bucket(bucket);
    output.printReceipt("Made " + name, client.createBucket(name));
    return ExitCode.OK;
  }
}
