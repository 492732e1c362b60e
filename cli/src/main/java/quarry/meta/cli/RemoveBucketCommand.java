package quarry.meta.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import quarry.meta.client.QuarryClient;

@Command(description = "Remove an empty bucket.")
final class RemoveBucketCommand extends ClientCommand {
  @Parameters(paramLabel = "BUCKET", description = "The bucket.")
  private String bucket;

  @Override
  int run(QuarryClient client) {
    String name = ObjectPath.bucket(bucket);
    output.printReceipt("Removed " + name, client.deleteBucket(name));
    return ExitCode.OK;
  }
}
