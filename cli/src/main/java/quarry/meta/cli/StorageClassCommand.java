package quarry.meta.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.Texts;

@Command(
    description = "List, add or remove the storage classes that puts may name.",
    subcommands = {
      StorageClassCommand.Show.class,
      StorageClassCommand.Add.class,
      StorageClassCommand.Remove.class
    })
final class StorageClassCommand {
  @Command(name = "list", description = "List the storage classes: S3's, and the cluster's own.")
  static final class Show extends ClientCommand {
    @Override
    int run(QuarryClient client) {
      Set<String> classes = client.admin().storageClasses();
      ObjectNode json = Output.object();
      classes.forEach(json.putArray("storageClasses")::add);
      output.print(
          () -> classes.stream().map(Texts::escape).collect(Collectors.joining("\n")), () -> json);
      return ExitCode.OK;
    }
  }

  @Command(name = "add", description = "Let puts name a class.")
  static final class Add extends VoterCommand.Action {
    @Parameters(paramLabel = "NAME", description = "Exactly as puts will give it.")
    private String name;

    @Override
    String change(QuarryClient client) {
      client.admin().addStorageClass(name);
      return "Added the storage class " + Texts.quote(name);
    }
  }

  @Command(name = "remove", description = "Refuse later puts of a class. Objects keep it.")
  static final class Remove extends VoterCommand.Action {
    @Parameters(paramLabel = "NAME", description = "One of the cluster's own.")
    private String name;

    @Override
    String change(QuarryClient client) {
      if (!client.admin().storageClasses().contains(name)) {
        throw new IllegalArgumentException(Texts.quote(name) + " is not a known storage class");
      }
      client.admin().removeStorageClass(name);
      return "Removed the storage class " + Texts.quote(name);
    }
  }
}
