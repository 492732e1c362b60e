package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.client.PatchOp;
import quarry.meta.client.QuarryClient;

@Command(description = "Replace an object's attributes. It keeps its data and its time.")
final class PatchCommand extends ClientCommand {
  @Parameters(paramLabel = "BUCKET/KEY", description = "The object.")
  private String target;

  @Option(
      names = "--attributes",
      required = true,
      paramLabel = "FILE",
      description = "Up to 4 KiB. An empty file removes them.")
  private Path attributesFile;

  @Mixin private ConditionOptions only;
  @Mixin private VersionOption version;

  @Override
  int run(QuarryClient client) throws IOException {
    ObjectPath path = ObjectPath.object(target);
    PatchOp patch = PatchOp.of(path.key(), SmallFiles.attributes(attributesFile));
    patch =
        only.addTo(version.addTo(patch, PatchOp::versionId), PatchOp::ifMatch, PatchOp::ifVersion);
    output.printReceipt("Patched " + path, client.patch(path.bucket(), patch));
    return ExitCode.OK;
  }
}
