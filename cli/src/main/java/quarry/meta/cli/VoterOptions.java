package quarry.meta.cli;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.consensus.Peer;
import quarry.meta.protocol.Addresses;
import quarry.meta.protocol.Zones;
import quarry.meta.security.Authority;
import quarry.meta.security.Role;
import quarry.meta.server.NodeConfig;

/** The options for a voter's configuration, and the making of its folder. */
final class VoterOptions {
  @Option(
      names = "--data-dir",
      paramLabel = "PATH",
      description = "On each voter's machine. Default: 'data', beside its node.json.")
  private String dataDir = "data";

  @Option(
      names = "--bind",
      paramLabel = "HOST",
      description = "The interface that voters listen on. Default: that of their address.")
  private @Nullable String bind;

  @Mixin private TuningOptions tuning;

  /** Checks an address and the options, so that a mistake is found before anything is written. */
  NodeConfig config(String clusterId, Peer self, List<Peer> voters) {
    InetSocketAddress address = Addresses.parse(self.address());
    String listen = bind == null ? self.address() : bind + ":" + address.getPort();
    Addresses.parse(listen);
    Authority.checkHost(address.getHostString());
    return new NodeConfig(
        NodeConfig.VERSION,
        self.id(),
        NodeConfig.Role.VOTER,
        clusterId,
        listen,
        self.address(),
        dataDir,
        voters,
        0,
        ".",
        List.of(),
        Zones.NONE,
        tuning.tuning(),
        null);
  }

  /** Writes a voter's credentials and its {@code node.json}, and returns their folder. */
  static Path issue(Authority authority, NodeConfig config, List<String> hosts, Duration lifetime)
      throws IOException {
    String host = Addresses.parse(config.advertise()).getHostString();
    List<String> names = Stream.concat(Stream.of(host), hosts.stream()).toList();
    Path folder = authority.add(config.id(), Role.VOTER, names, lifetime);
    config.write(folder.resolve("node.json"));
    return folder;
  }
}
