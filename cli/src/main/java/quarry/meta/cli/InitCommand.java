package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.consensus.Peer;
import quarry.meta.protocol.ClusterIds;
import quarry.meta.security.Authority;
import quarry.meta.security.Holder;
import quarry.meta.security.Role;
import quarry.meta.server.NodeConfig;

@Command(
    sortOptions = false,
    description = "Create a cluster's certificate authority, credentials and configuration.")
final class InitCommand implements Callable<Integer> {
  /** The name of the credential that all listeners share. */
  static final String LISTENER = "listener";

  @Parameters(paramLabel = "FOLDER", description = "New or empty. Keep it private.")
  private Path folder;

  @Option(
      names = "--voters",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Each voter's native port. HTTP and S3 take the next two.")
  private List<String> addresses;

  @Mixin private VoterOptions voterOptions;
  @Mixin private CertificateOptions certificate;
  @Mixin private Output output;

  @Override
  public Integer call() throws IOException {
    if (Set.copyOf(addresses).size() < addresses.size()) {
      throw new IllegalArgumentException("--voters names an address twice");
    }
    String clusterId = ClusterIds.next();
    List<Peer> voters = new ArrayList<>();
    addresses.forEach(at -> voters.add(new Peer(Holder.VOTER_PREFIX + (voters.size() + 1), at)));
    List<NodeConfig> configs =
        voters.stream().map(voter -> voterOptions.config(clusterId, voter, voters)).toList();
    List<String> hosts = certificate.hosts();
    Duration lifetime = certificate.lifetime();

    Authority authority = Authority.create(folder, clusterId);
    for (NodeConfig config : configs) {
      VoterOptions.issue(authority, config, hosts, lifetime);
    }
    authority.add(LISTENER, Role.LISTENER, hosts, lifetime);
    authority.add("admin", Role.ADMIN, List.of(), lifetime);
    output.print(() -> nextSteps(clusterId), () -> Output.object().put("clusterId", clusterId));
    return 0;
  }

  private String nextSteps(String clusterId) {
    return """
    Created cluster %s in %s. Copy each machine its own folder, and none the authority's.
      Each voter:     quarry-meta node --config voter-N/node.json
      You, once:      quarry-meta bootstrap --credentials admin --seeds %3$s
      Each listener:  quarry-meta listener --credentials listener --data-dir DIR --seeds SEEDS
    SEEDS is what bootstrap prints.\
    """
        .formatted(clusterId, folder, addresses.getFirst());
  }
}
