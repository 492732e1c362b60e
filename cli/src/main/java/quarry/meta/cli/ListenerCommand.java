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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.client.CredentialFolder;
import quarry.meta.consensus.Peer;
import quarry.meta.protocol.Addresses;
import quarry.meta.protocol.Dialing;
import quarry.meta.protocol.Seeds;
import quarry.meta.protocol.Zones;
import quarry.meta.security.Holder;
import quarry.meta.server.Node;
import quarry.meta.server.NodeConfig;

@Command(sortOptions = false, description = "Run a listener, from a seed address and credentials.")
final class ListenerCommand implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(ListenerCommand.class);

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
      description = "Any nodes of the cluster, and history=ID to copy no other.")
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
      description = "Default: --listen, or this machine's address toward the seeds.")
  private @Nullable String advertise;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description =
          "Default: the advertised address, with port 7100. HTTP and S3 take the next two.")
  private @Nullable String listen;

  @Option(names = "--id", description = "Unique in the cluster. Default: made from its address.")
  private @Nullable String id;

  @Option(names = "--zone", description = "Its site. Nodes and clients prefer their own zone.")
  private String zone = Zones.NONE;

  @Mixin private TuningOptions tuning;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Seeds given = Seeds.parse(seeds);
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
                given.addresses().stream().map(seed -> new Peer("", seed)).toList(),
                0,
                credentials.toString(),
                List.of(),
                zone,
                tuning.tuning(),
                null)
            .withHistory(given.historyId()));
    return 0;
  }

  /** No two running listeners have one address, whereas a folder can be copied. */
  private static String ownId(String address) {
    String name = "listener-" + address.replaceAll("[^\\w.]+", "-");
    return name.length() <= 64
        ? name
        : name.substring(0, 55) + "-" + Integer.toHexString(address.hashCode());
  }

  private String ownAddress() throws InterruptedException {
    InetSocketAddress bound = Addresses.parse(listen != null ? listen : "0.0.0.0:7100");
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(bound.getHostString());
    if (listen != null && (literal == null || !literal.isAnyLocalAddress())) {
      return listen;
    }
    return NetUtil.toSocketAddressString(new InetSocketAddress(towardSeeds(), bound.getPort()));
  }

  /** Waits until a seed's name has an address, and there is a route to it. */
  private InetAddress towardSeeds() throws InterruptedException {
    for (boolean first = true; ; first = false) {
      for (String seed : Seeds.parse(seeds).addresses()) {
        try {
          return toward(Dialing.lookUp(seed));
        } catch (IOException e) {
          if (first) {
            LOG.warn("Cannot reach the seed {} yet: {}", seed, e.toString());
          }
        }
      }
      Thread.sleep(Dialing.CONNECT_TIMEOUT_MS);
    }
  }

  private static InetAddress toward(List<InetSocketAddress> targets) throws IOException {
    // Connecting a datagram socket sends nothing; it only consults the routing table.
    try (DatagramSocket socket = new DatagramSocket()) {
      socket.connect(targets.getFirst());
      return socket.getLocalAddress();
    } catch (IOException e) {
      if (targets.size() == 1) {
        throw e;
      }
      return toward(targets.subList(1, targets.size()));
    }
  }
}
