package quarry.meta.cli;

import picocli.CommandLine.Command;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.BirthTokens;

@Command(description = "Print a token with which put and 'upload put-part' call a location new.")
final class BirthTokenCommand extends ClientCommand {
  @Override
  int run(QuarryClient client) {
    String token = BirthTokens.format(client.birthToken());
    output.print(
        () -> token, () -> Output.object().put("birthToken", token).put("index", client.index()));
    return ExitCode.OK;
  }
}
