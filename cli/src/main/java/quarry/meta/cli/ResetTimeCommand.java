package quarry.meta.cli;

import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import quarry.meta.client.QuarryClient;

@Command(
    description = "Confirm that the voters' clocks are right, and set the log's time back to them.")
final class ResetTimeCommand extends VoterCommand.Action {
  @Option(
      names = "--were-right",
      description = "Also confirm that they were right in all provisional billing periods.")
  private boolean wereRight;

  @Override
  String change(QuarryClient client) {
    return client.admin().resetTime(wereRight);
  }
}
