package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.consensus.Peer;
import quarry.meta.security.Authority;
import quarry.meta.security.Revocations;
import quarry.meta.security.Role;
import quarry.meta.server.NodeConfig;

@Command(
    description = "Add, renew, revoke or list credentials, with no downtime.",
    subcommands = {
      CredentialsCommand.Add.class,
      CredentialsCommand.Renew.class,
      CredentialsCommand.Revoke.class,
      CredentialsCommand.ListAll.class
    })
final class CredentialsCommand {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  /** What every subcommand takes. */
  abstract static class Action implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "FOLDER", description = "The folder that 'init' made.")
    Path folder;

    @Mixin Output output;

    abstract void run(Authority authority) throws IOException;

    @Override
    public Integer call() throws IOException {
      run(new Authority(folder));
      return 0;
    }

    void printPath(String advice, Path path) {
      output.print(
          () -> advice.formatted(path), () -> Output.object().put("path", path.toString()));
    }
  }

  @Command(name = "add", sortOptions = false, description = "Issue a credential into FOLDER/NAME.")
  static final class Add extends Action {
    @Parameters(index = "1", paramLabel = "NAME")
    private String name;

    @Option(names = "--role", required = true, description = "One of ${COMPLETION-CANDIDATES}.")
    private Role role;

    @Option(
        names = "--address",
        paramLabel = "HOST:PORT",
        description = "For a voter: its address. The cluster is asked for its present voters.")
    private @Nullable String address;

    @Mixin private CertificateOptions certificate;
    @Mixin private VoterOptions voter;
    @Mixin private ClientOptions cluster;

    @Override
    void run(Authority authority) throws IOException {
      if ((role == Role.VOTER) != (address != null)) {
        throw new IllegalArgumentException("a voter, and only a voter, needs --address");
      }
      Path issued;
      if (address == null) {
        issued = authority.add(name, role, certificate.hosts(), certificate.lifetime());
      } else {
        NodeConfig config = voter.config(authority.clusterId(), new Peer(name, address), voters());
        issued = VoterOptions.issue(authority, config, certificate.hosts(), certificate.lifetime());
      }
      printPath("Wrote %s. Copy it to whoever will use it.", issued);
    }

    private List<Peer> voters() throws IOException {
      try (QuarryClient client = cluster.builder(TIMEOUT).build()) {
        return client.admin().directory().getVotersList().stream()
            .map(node -> new Peer(node.getId(), node.getAddress()))
            .toList();
      }
    }
  }

  @Command(name = "renew", description = "Issue new certificates for the same keys.")
  static final class Renew extends Action {
    @Parameters(index = "1..*", paramLabel = "NAME", description = "Default: all not revoked.")
    private List<String> names = new ArrayList<>();

    @Mixin private CertificateOptions certificate;

    @Override
    void run(Authority authority) throws IOException {
      if (names.isEmpty()) {
        authority.issued().stream()
            .filter(credential -> !credential.revoked())
            .forEach(credential -> names.add(credential.holder().name()));
      }
      for (String name : names) {
        Path file = authority.renew(name, certificate.hosts(), certificate.lifetime());
        printPath("Wrote %s. Copy it over the old one; nothing needs a restart.", file);
      }
    }
  }

  @Command(name = "revoke", description = "Revoke a credential, and tell the running cluster.")
  static final class Revoke extends Action {
    @Parameters(index = "1", paramLabel = "NAME")
    private String name;

    @Mixin private ClientOptions cluster;

    @Override
    void run(Authority authority) throws IOException {
      try (QuarryClient client = cluster.builder(TIMEOUT).build()) {
        Revocations list = authority.revoke(name);
        client.admin().revoke(list.text());
      } catch (QuarryException e) {
        output.err().println("The cluster has not confirmed the revocation. Run this again.");
        throw e;
      }
      output.print(() -> "Revoked " + name, () -> Output.object().put("revoked", name));
    }
  }

  @Command(name = "list", description = "Show every credential, and when it expires.")
  static final class ListAll extends Action {
    @Override
    void run(Authority authority) throws IOException {
      for (Authority.Issued credential : authority.issued()) {
        String name = credential.holder().name();
        String role = credential.holder().role().toString();
        String state = credential.revoked() ? "revoked" : "expires " + credential.expires();
        output.print(
            () -> "%-24s %-9s %s".formatted(name, role, state),
            () ->
                Output.object()
                    .put("name", name)
                    .put("role", role)
                    .put("expires", credential.expires().toString())
                    .put("revoked", credential.revoked()));
      }
    }
  }
}
