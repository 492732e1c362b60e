package quarry.meta.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Receipt;

@Command(description = "Remove an object. Without a condition, a missing key is no error.")
final class RemoveCommand extends ClientCommand {
  @Parameters(paramLabel = "BUCKET/KEY", description = "The object.")
  private String target;

  @Option(names = "--if-match", paramLabel = "ETAG", description = "Only if the key has this etag.")
  private @Nullable String ifMatch;

  @Option(
      names = "--if-version",
      paramLabel = "VERSION",
      description = "Only if the key has this version.")
  private @Nullable Long ifVersion;

  @Override
  int run(QuarryClient client) {
    ObjectPath path = ObjectPath.object(target);
    DeleteOp delete = DeleteOp.of(path.key());
    delete = ifMatch == null ? delete : delete.ifMatch(ifMatch);
    delete = ifVersion == null ? delete : delete.ifVersion(ifVersion);
    Receipt receipt = client.delete(path.bucket(), delete);
    output.printReceipt("Removed " + path, receipt);
    return ExitCode.OK;
  }
}
