package quarry.meta.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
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
import quarry.meta.client.CredentialFolder;
import quarry.meta.client.OutcomeUnknownException;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.UnavailableException;
import quarry.meta.consensus.Peer;
import quarry.meta.launcher.DurationConverter;
import quarry.meta.security.Authority;
import quarry.meta.security.Holder;
import quarry.meta.security.Role;
import quarry.meta.server.NodeConfig;

@Command(
    description = "Add, renew, revoke or list credentials, or rotate their root secret.",
    subcommands = {
      CredentialsCommand.Add.class,
      CredentialsCommand.Renew.class,
      RevokeCommand.class,
      CredentialsCommand.Rotate.class,
      AdoptCommand.class,
      ReplaceAuthorityCommand.class,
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
      Authority authority = new Authority(folder);
      try (var _ = authority.lock()) {
        List<Authority.Issued> before = authority.issued();
        try {
          run(authority);
        } catch (IOException | RuntimeException e) {
          noteChanges(before, authority.issued());
          throw e;
        }
      }
      return 0;
    }

    /** The folder changes first, so a later failure does not mean that nothing happened. */
    private void noteChanges(List<Authority.Issued> before, List<Authority.Issued> after) {
      List<String> changes =
          after.stream()
              .filter(credential -> !before.contains(credential))
              .map(each -> (each.revoked() ? "revoked " : "issued ") + each.holder().name())
              .toList();
      if (!changes.isEmpty() && output.done() == null) {
        output.noteDone(
            "In %s it has %s.".formatted(folder, String.join(", ", changes)), Output.object());
      }
    }

    /** The environment may name another cluster than the folder's, such as one before a restore. */
    QuarryClient connect(ClientOptions cluster, Authority authority) throws IOException {
      Path credentials = cluster.credentials();
      if (credentials == null) {
        throw new IllegalArgumentException(
            "this asks the cluster, so it needs --credentials, such as " + folder.resolve("admin"));
      }
      String other = Holder.of(new CredentialFolder(credentials).certificate()).clusterId();
      if (!other.equals(authority.clusterId())) {
        throw new IllegalArgumentException(
            "%s is the folder of cluster %s, but the credential in %s is of cluster %s. Nothing was changed"
                .formatted(folder, authority.clusterId(), credentials, other));
      }
      return cluster.builder(TIMEOUT).build();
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
        names = "--bucket",
        paramLabel = "PATTERN",
        description = "Limit it to a bucket, or to those under a prefix and *. Repeatable.")
    private List<String> buckets = new ArrayList<>();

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
      if (!buckets.isEmpty() && role == Role.VOTER) {
        throw new IllegalArgumentException("a voter cannot be limited to buckets");
      }
      List<String> hosts = certificate.hosts();
      if (hosts.isEmpty() && role.isNode()) {
        // Or callers that know the cluster by name would be refused by this node alone.
        hosts = authority.hostsOf(InitCommand.LISTENER);
      }
      Path issued;
      if (address == null) {
        issued = authority.add(name, role, hosts, buckets, certificate.lifetime());
      } else {
        NodeConfig config =
            voter.config(authority.clusterId(), new Peer(name, address), voters(authority));
        issued = VoterOptions.issue(authority, config, hosts, certificate.lifetime());
      }
      printPath("Wrote %s. Copy it to whoever will use it.", issued);
    }

    private List<Peer> voters(Authority authority) throws IOException {
      try (QuarryClient client = connect(cluster, authority)) {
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
      if (certificate.hosts().isEmpty()) {
        authority.requireGain(names, certificate.lifetime());
      }
      String limit =
          authority
              .limitOf(certificate.lifetime())
              .map(end -> " It ends with the authority, at " + end + ".")
              .orElse("");
      for (String name : names) {
        Path file = authority.renew(name, certificate.hosts(), certificate.lifetime());
        printPath("Wrote %s. Copy it over the old one; nothing needs a restart." + limit, file);
      }
    }
  }

  @Command(
      name = "rotate",
      description = "Replace the root secret of all tokens and S3 keys, and issue them anew.")
  static final class Rotate extends Action {
    @Option(
        names = "--overlap",
        paramLabel = "DURATION",
        converter = DurationConverter.class,
        description = "How long the old ones still work, such as 12h or 7d. Default: not at all.")
    private Duration overlap = Duration.ZERO;

    @Mixin private ClientOptions cluster;

    @Override
    void run(Authority authority) throws IOException {
      try (QuarryClient client = connect(cluster, authority)) {
        if (!new Revoker(authority, client).rotate(overlap)) {
          output
              .err()
              .println(
                  "This finished an interrupted rotation, whose secret has lain in the folder"
                      + " since. If the folder may have leaked, rotate again.");
        }
      } catch (UnavailableException | OutcomeUnknownException e) {
        output.err().println("The cluster has not confirmed the new secret. Run this again.");
        throw e;
      }
      printPath(
          "Rotated. From %s, copy each node its access-keys.secret, then each client its keys.env.",
          folder);
    }
  }

  @Command(name = "list", description = "Show every credential, and when it expires.")
  static final class ListAll extends Action {
    /** Takes no lock, so that it works on a read-only copy. */
    @Override
    public Integer call() throws IOException {
      run(new Authority(folder));
      return 0;
    }

    @Override
    void run(Authority authority) throws IOException {
      for (Authority.Issued credential : authority.issued()) {
        String name = credential.holder().name();
        String role = credential.holder().role().toString();
        String state = credential.revoked() ? "revoked" : "expires " + credential.expires();
        List<String> buckets = credential.holder().buckets();
        String limit = buckets.isEmpty() ? "" : "  buckets " + String.join(" ", buckets);
        ObjectNode json =
            Output.object()
                .put("name", name)
                .put("role", role)
                .put("keyId", credential.holder().keyId())
                .put("expires", credential.expires().toString())
                .put("revoked", credential.revoked());
        buckets.forEach(json.putArray("buckets")::add);
        output.print(() -> "%-24s %-9s %s%s".formatted(name, role, state, limit), () -> json);
      }
    }
  }
}
