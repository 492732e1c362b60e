package quarry.meta.cli;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Receipt;
import quarry.meta.client.RenameOp;

@Command(description = "Rename an object within its bucket, atomically.")
final class MoveCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "BUCKET/KEY", description = "The object.")
  private String source;

  @Parameters(index = "1", paramLabel = "BUCKET/NEW-KEY", description = "Replaced if it exists.")
  private String target;

  @Option(names = "--if-absent", description = "Only if the new key does not exist.")
  private boolean ifAbsent;

  @Option(
      names = "--if-version",
      paramLabel = "VERSION",
      description = "Only if the object has this version.")
  private @Nullable Long ifVersion;

  @Override
  int run(QuarryClient client) {
    ObjectPath from = ObjectPath.object(source);
    ObjectPath to = ObjectPath.object(target);
    if (!from.bucket().equals(to.bucket())) {
      throw new IllegalArgumentException(from + " and " + to + " must be in the same bucket");
    }
    // Taken literally, each move "into a folder" would overwrite the one before.
    if (to.key().endsWith("/") && !from.key().endsWith("/")) {
      throw new IllegalArgumentException(to + " ends in a slash; give the whole new key");
    }
    RenameOp rename = RenameOp.of(from.key(), to.key());
    rename = ifAbsent ? rename.ifAbsent() : rename;
    rename = ifVersion == null ? rename : rename.ifVersion(ifVersion);
    Receipt receipt = client.rename(from.bucket(), rename);
    output.printReceipt("Moved " + from + " to " + to, receipt);
    return ExitCode.OK;
  }
}
