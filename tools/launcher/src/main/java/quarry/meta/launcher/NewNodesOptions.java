package quarry.meta.launcher;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quarry.meta.namespace.BulkSource;
import quarry.meta.server.Node;
import quarry.meta.server.NodeConfig;
import quarry.meta.storage.BulkLoad;
import quarry.meta.storage.bulk.StoreBuilder;

/** The options that say which nodes of a new cluster a command fills. */
public final class NewNodesOptions {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "Create this node, in place of 'node --create'. Every voter needs it. Repeat it for"
              + " further nodes on this machine.")
  private List<Path> configs = new ArrayList<>();

  @Option(
      names = "--listener-dir",
      paramLabel = "DIR",
      description = "With --config: also fill a data folder that any listener can start on.")
  private List<Path> listenerDirs = new ArrayList<>();

  @Option(
      names = "--watermark-dir",
      paramLabel = "DIR",
      description = "With --config: as the voter is given it. Default: beside --config.")
  private @Nullable Path watermarkDir;

  @Option(names = "--dir", paramLabel = "D", description = "Create a local cluster for 'up'.")
  private @Nullable Path dir;

  @Option(names = "--voters", paramLabel = "N", description = "With --dir. Default: 5.")
  private @Nullable Integer voters;

  @Option(names = "--listeners", paramLabel = "N", description = "With --dir. Default: 3.")
  private @Nullable Integer listeners;

  @Option(names = "--base-port", paramLabel = "PORT", description = "With --dir. Default: 7100.")
  private int basePort = UpCommand.DEFAULT_BASE_PORT;

  /** Whether other voters may be filled by other runs of the command. */
  public boolean hasConfig() {
    return !configs.isEmpty();
  }

  public boolean hasDir() {
    return dir != null;
  }

  /** The id of the cluster that --config names, if it is given. */
  public Optional<String> clusterId() throws IOException {
    return readConfigs().stream().findFirst().map(NodeConfig::clusterId);
  }

  public StoreBuilder.Built load(BulkSource source, BulkLoad.Sharing sharing) throws IOException {
    if (hasConfig() == hasDir()) {
      throw new IllegalArgumentException("give either --config or --dir");
    } else if (dir == null) {
      List<NodeConfig> nodes = readConfigs();
      Map<String, Path> watermarkFolders = new HashMap<>();
      for (int i = 0; i < configs.size(); i++) {
        watermarkFolders.put(
            nodes.get(i).id(),
            Objects.requireNonNullElse(watermarkDir, configs.get(i).resolveSibling("")));
      }
      return Node.load(nodes, watermarkFolders, source, sharing);
    } else if (!listenerDirs.isEmpty()) {
      throw new IllegalArgumentException("--listener-dir needs --config");
    } else if (watermarkDir != null) {
      throw new IllegalArgumentException("--watermark-dir needs --config");
    }
    ClusterSpec spec = new ClusterSpec(dir).voters(voters).listeners(listeners).basePort(basePort);
    return LocalCluster.load(spec, source, sharing);
  }

  private List<NodeConfig> readConfigs() throws IOException {
    List<NodeConfig> nodes = new ArrayList<>();
    for (Path config : configs) {
      nodes.add(NodeConfig.read(config));
      if (!nodes.getLast().clusterId().equals(nodes.getFirst().clusterId())) {
        throw new IllegalArgumentException(
            config + " is of another cluster than " + configs.getFirst());
      }
    }
    if (hasConfig()) {
      listenerDirs.forEach(folder -> nodes.add(listenerOn(folder, nodes.getFirst())));
    }
    return nodes;
  }

  /** It never runs. The listener that starts on the folder gives it its own name. */
  private static NodeConfig listenerOn(Path folder, NodeConfig other) {
    return new NodeConfig(
        NodeConfig.VERSION,
        "unnamed-listener",
        NodeConfig.Role.LISTENER,
        other.clusterId(),
        other.listen(),
        other.advertise(),
        folder.toString(),
        other.voters(),
        0,
        other.credentials(),
        List.of(),
        other.zone(),
        NodeConfig.Tuning.DEFAULTS,
        null);
  }
}
