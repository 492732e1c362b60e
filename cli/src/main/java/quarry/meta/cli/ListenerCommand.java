package quarry.meta.cli;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.client.CredentialFolder;
import quarry.meta.consensus.Peer;
import quarry.meta.protocol.Addresses;
import quarry.meta.security.Holder;
import quarry.meta.server.Node;
import quarry.meta.server.NodeConfig;
import quarry.meta.storage.ReplicaStorage;

@Command(sortOptions = false, description = "Run a listener, from a seed address and credentials.")
final class ListenerCommand implements Callable<Integer> {
  @Option(
      names = "--credentials",
      required = true,
      paramLabel = "DIR",
      description = "A listener's credentials. Any number of listeners may share them.")
  private Path credentials;

  @Option(
      names = {"--seeds", "--seed"},
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Any nodes of the cluster.")
  private List<String> seeds;

  @Option(
      names = "--data-dir",
      required = true,
      paramLabel = "DIR",
      description = "Made if missing.")
  private Path dataDir;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Default: --listen, or this machine's address toward the first seed.")
  private @Nullable String advertise;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "Default: the advertised address, with port 7100. HTTP and S3 take the next two.")
  private @Nullable String listen;

  @Option(names = "--id", description = "Unique in the cluster. Default: kept in the data folder.")
  private @Nullable String id;

  @Mixin private TuningOptions tuning;

  @Override
  public Integer call() throws IOException {
    seeds.forEach(Addresses::parse);
    String address = advertise != null ? advertise : ownAddress();
    Node.runListener(
        new NodeConfig(
            NodeConfig.VERSION,
            id != null ? id : ownId(address),
            NodeConfig.Role.LISTENER,
            Holder.of(new CredentialFolder(credentials).certificate()).clusterId(),
            listen != null ? listen : address,
            address,
            dataDir.toString(),
            seeds.stream().map(seed -> new Peer("", seed)).toList(),
            0,
            credentials.toString(),
            List.of(),
            tuning.tuning()));
    return 0;
  }

  /** A listener whose address has changed keeps its name, and so its data. */
  private String ownId(String address) throws IOException {
    return ReplicaStorage.nodeIdIn(dataDir)
        .orElseGet(
            () -> {
              String name = "listener-" + address.replaceAll("[^\\w.]+", "-");
              return name.length() <= 64
                  ? name
                  : name.substring(0, 55) + "-" + Integer.toHexString(address.hashCode());
            });
  }

  private String ownAddress() throws IOException {
    InetSocketAddress bound = Addresses.parse(listen != null ? listen : "0.0.0.0:7100");
    if (listen != null && !InetAddress.getByName(bound.getHostString()).isAnyLocalAddress()) {
      return listen;
    }
    InetSocketAddress seed = Addresses.parse(seeds.getFirst());
    // Connecting a datagram socket sends nothing; it only consults the routing table.
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(InetAddress.getByName(seed.getHostString()), seed.getPort());
      return NetUtil.toSocketAddressString(
          new InetSocketAddress(socket.getLocalAddress(), bound.getPort()));
    }
  }
}
