package quarry.meta.cli;

import picocli.CommandLine.Command;
import quarry.meta.client.QuarryClient;

@Command(description = "Set the log's time back to the voters' clocks, if it is ahead of them.")
final class ResetTimeCommand extends VoterCommand.Action {
  @Override
  String change(QuarryClient client) {
    return client.admin().resetTime();
  }
}
