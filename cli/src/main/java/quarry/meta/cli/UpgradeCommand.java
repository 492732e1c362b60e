package quarry.meta.cli;

import picocli.CommandLine.Command;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.FormatLevel;

@Command(
    description =
        "Raise the cluster's format level, once every node runs this release. It cannot be undone.")
final class UpgradeCommand extends ClientCommand {
  @Override
  int run(QuarryClient client) {
    client.admin().upgrade();
    output.print(
        () -> "The cluster is at format level " + FormatLevel.NEWEST,
        () -> Output.object().put("formatLevel", FormatLevel.NEWEST));
    return ExitCode.OK;
  }
}
