package quarry.meta.cli;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import quarry.meta.security.AdoptedKeys;
import quarry.meta.security.Authority;
import quarry.meta.security.KeyAdoption;

@Command(
    name = "adopt",
    description = "Accept S3 keys that Quarry issued, each with the rights of a credential.")
final class AdoptCommand extends CredentialsCommand.Action {
  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description =
          "Lines of NAME ACCESS_KEY SECRET POLICY. They replace all that were adopted before."
              + " POLICY is 'whole' if Quarry lets the key list and HEAD all that its credential"
              + " allows, or else 'limited'.")
  private Path file;

  @Override
  void run(Authority authority) throws IOException {
    AdoptedKeys.Listed keys;
    try {
      keys = new KeyAdoption(authority).adopt(Files.readString(file));
    } catch (CharacterCodingException e) {
      throw new IOException(file + " is not UTF-8", e);
    }
    int count = keys.adopted().count();
    int limited = keys.limited().size();
    output.print(
        () ->
            ("Adopted %d keys, and no others. From %s, copy each node its %s. For the %d limited"
                    + " keys, give the proxy authority/%s.")
                .formatted(count, folder, AdoptedKeys.FILE, limited, AdoptedKeys.LIMITED_FILE),
        () -> Output.object().put("adopted", count).put("limited", limited));
  }
}
