package quarry.meta.launcher;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import quarry.meta.consensus.Peer;
import quarry.meta.files.Presence;
import quarry.meta.files.WholeFile;
import quarry.meta.namespace.BulkSource;
import quarry.meta.protocol.Zones;
import quarry.meta.security.Authority;
import quarry.meta.security.Role;
import quarry.meta.server.LocalS3Key;
import quarry.meta.server.Node;
import quarry.meta.server.NodeConfig;
import quarry.meta.storage.BulkLoad;
import quarry.meta.storage.Disk;
import quarry.meta.storage.StorageOptions;
import quarry.meta.storage.bulk.StoreBuilder;

/**
 * A local cluster's folder, held against other launchers while open. Each process has a subfolder
 * with its log and, for a node, its configuration and its data folder.
 */
final class ClusterFolder implements AutoCloseable {
  /** Keeps 'up' from making an empty cluster where a load was cut short. */
  private static final String LOADING = "load.unfinished";

  private static final String CREDENTIALS = "credentials";
  private static final String ADMIN = "admin";

  /** Makes the data folders of a new cluster. */
  interface Founder {
    void found(ClusterFolder folder) throws IOException;
  }

  final Path dir;
  final ClusterShape shape;
  private final FileChannel lock;
  private String s3Secret = "";

  private ClusterFolder(Path dir, ClusterShape shape, FileChannel lock) {
    this.dir = dir;
    this.shape = shape;
    this.lock = lock;
  }

  /** Writes every node's configuration, and creates the cluster if the folder has none. */
  static ClusterFolder open(ClusterSpec spec, Founder founder) throws IOException {
    boolean exists = ClusterShape.existsIn(spec.dir);
    ClusterShape shape = exists ? ClusterShape.restart(spec) : ClusterShape.create(spec);
    Files.createDirectories(spec.dir);
    FileChannel lock =
        FileChannel.open(
            spec.dir.resolve("up.lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    ClusterFolder folder = new ClusterFolder(spec.dir, shape, lock);
    try {
      if (lock.tryLock() == null) {
        throw new IOException("a cluster is already running in " + spec.dir);
      }
      LoopbackPorts.requireFree(shape.basePort(), shape.nodes() * ClusterShape.PORTS_PER_NODE);
      Files.deleteIfExists(ClusterFile.in(spec.dir));
      folder.writeConfigs(spec);
      if (!exists) {
        founder.found(folder);
      }
      shape.save(spec.dir);
      Files.deleteIfExists(spec.dir.resolve(LOADING));
      return folder;
    } catch (IOException | RuntimeException e) {
      lock.close();
      throw e;
    }
  }

  void createVoters(LocalCluster.VoterCreator creator) throws IOException {
    if (Presence.exists(dir.resolve(LOADING))) {
      throw new IOException(
          "the 'restore', 'load' or 'bench create' that began "
              + dir
              + " did not finish. Run it again");
    }
    for (int voter = 0; voter < shape.voters(); voter++) {
      creator.create(NodeConfig.read(config(shape.id(voter))));
    }
  }

  /** Fills every node's data folder. It replaces what an attempt that was cut short left. */
  StoreBuilder.Built load(BulkSource source, BulkLoad.Sharing sharing) throws IOException {
    boolean wasBegun = Presence.exists(dir.resolve(LOADING));
    List<NodeConfig> nodes = new ArrayList<>();
    Map<String, Path> watermarkFolders = new HashMap<>();
    for (int node = 0; node < shape.nodes(); node++) {
      nodes.add(NodeConfig.read(config(shape.id(node))));
      watermarkFolders.put(shape.id(node), config(shape.id(node)).resolveSibling(""));
      // Nothing else shows that a listener has never run.
      if (node < shape.voters() || wasBegun) {
        Node.discardIfUnused(nodes.getLast());
      }
    }
    return Node.load(
        nodes,
        watermarkFolders,
        source.writtenBy(
            target -> {
              WholeFile.PRIVATE.writeText(dir.resolve(LOADING), "");
              return source.writeTo(target);
            }),
        sharing);
  }

  /** Keeps each listener to a history from its next start on, even on an emptied folder. */
  void nameHistory(long historyId) throws IOException {
    for (int node = shape.voters(); node < shape.nodes(); node++) {
      NodeConfig.nameHistory(config(shape.id(node)), historyId);
    }
  }

  String s3Secret() {
    return s3Secret;
  }

  /** An administrator's credentials, if the cluster has any. */
  Path admin() {
    return dir.resolve(CREDENTIALS).resolve(ADMIN);
  }

  Path config(String id) {
    return dir.resolve(id).resolve("node.json");
  }

  Path data(String id) {
    return dir.resolve(id).resolve("data");
  }

  Path log(String id) throws IOException {
    return Files.createDirectories(dir.resolve(id)).resolve("output.log");
  }

  Path ledgerviewDatabase() {
    return dir.resolve(LocalCluster.LEDGERVIEW).resolve("ledgerview.db");
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      Files.deleteIfExists(ClusterFile.in(dir));
    }
  }

  /** Also deletes the voters' start marks and clock files, which are kept on tmpfs. */
  void delete() throws IOException {
    for (int voter = 0; voter < shape.voters(); voter++) {
      String mark = StorageOptions.markName(shape.clusterId(), shape.id(voter));
      Files.deleteIfExists(StorageOptions.defaultMarkFolder().resolve(mark));
      String clock = StorageOptions.clockName(shape.clusterId(), shape.id(voter));
      Files.deleteIfExists(StorageOptions.defaultMarkFolder().resolve(clock));
    }
    Disk.deleteTree(dir);
  }

  /** A voter keeps this in its configuration, in case its data folder goes back in time. */
  private int votersAdded(String id) throws IOException {
    return Presence.exists(config(id)) ? NodeConfig.read(config(id)).votersAdded() : 0;
  }

  private void issueCredentials() throws IOException {
    Duration lifetime = Duration.ofDays(1);
    Authority authority = Authority.create(dir.resolve(CREDENTIALS), shape.clusterId());
    authority.add(ADMIN, Role.ADMIN, List.of(), lifetime);
    for (int node = 0; node < shape.nodes(); node++) {
      Role role = node < shape.voters() ? Role.VOTER : Role.LISTENER;
      authority.add(shape.id(node), role, List.of(), lifetime);
    }
  }

  private void writeConfigs(ClusterSpec spec) throws IOException {
    s3Secret = LocalS3Key.readOrCreate(dir.resolve(LocalS3Key.FILE));
    if (spec.hasCredentials) {
      issueCredentials();
    }
    List<Peer> peers = new ArrayList<>();
    for (int node = 0; node < shape.nodes(); node++) {
      String id = shape.id(node);
      peers.add(new Peer(id, spec.advertise.apply(id, shape.address(node, 0))));
    }
    for (int node = 0; node < shape.nodes(); node++) {
      String id = shape.id(node);
      NodeConfig config =
          new NodeConfig(
              NodeConfig.VERSION,
              id,
              node < shape.voters() ? NodeConfig.Role.VOTER : NodeConfig.Role.LISTENER,
              shape.clusterId(),
              shape.address(node, 0),
              peers.get(node).address(),
              data(id).getFileName().toString(),
              peers.subList(0, shape.voters()),
              votersAdded(id),
              spec.hasCredentials ? dir.resolve(CREDENTIALS).resolve(id).toString() : null,
              spec.hosts,
              Zones.NONE,
              NodeConfig.Tuning.DEFAULTS.withLogRetention(shape.logRetentionBytes()),
              null);
      Files.createDirectories(dir.resolve(id));
      spec.configure.apply(config).write(config(id));
      WholeFile.PRIVATE.writeText(LocalS3Key.fileOf(NodeConfig.read(config(id))), s3Secret + "\n");
    }
  }
}
