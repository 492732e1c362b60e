package quarry.meta.launcher;

import static quarry.meta.server.NodeConfig.Role.LISTENER;
import static quarry.meta.server.NodeConfig.Role.VOTER;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryClient;
import quarry.meta.files.Presence;
import quarry.meta.namespace.BulkSource;
import quarry.meta.protocol.Seeds;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.server.LocalS3Key;
import quarry.meta.server.Node;
import quarry.meta.server.NodeConfig;
import quarry.meta.storage.BulkLoad;
import quarry.meta.storage.FolderHome;
import quarry.meta.storage.bulk.StoreBuilder;

/**
 * A cluster on loopback, with one process for each node and one for Ledgerview. Nothing is
 * restarted unless asked. The processes stop on {@link #close}, or when this JVM exits.
 * Thread-safe.
 */
public final class LocalCluster implements AutoCloseable {
  /** The id of Ledgerview's process. */
  public static final String LEDGERVIEW = "ledgerview";

  private static final long FULL_HEAP_BYTES = 2L << 30;
  private static final long LEAST_HEAP_BYTES = 256L << 20;

  /** Makes the data folder of a new cluster's voter. */
  public interface VoterCreator {
    void create(NodeConfig voter) throws IOException;
  }

  private final ClusterFolder folder;
  private final ClusterShape shape;
  private final boolean hasCredentials;
  private final Readiness readiness;
  private final List<ChildProcess> children = new CopyOnWriteArrayList<>();
  private boolean closed;

  private LocalCluster(ClusterFolder folder, ClusterSpec spec) throws IOException {
    this.folder = folder;
    shape = folder.shape;
    hasCredentials = spec.hasCredentials;
    readiness = new Readiness(client().clusterId(shape.clusterId()), spec.progress);
  }

  /** Describes a client of all the nodes, with any credentials that they ask for. */
  public QuarryClient.Builder client() throws IOException {
    QuarryClient.Builder client = QuarryClient.builder(addresses(shape.nodes()));
    return hasCredentials ? client.credentials(folder.admin()) : client;
  }

  /** Creates a cluster in a folder that has none, without starting it. */
  public static void create(ClusterSpec spec, VoterCreator creator) throws IOException {
    found(spec, folder -> folder.createVoters(creator));
  }

  /** As {@link #create}, with every node filled. A failure leaves no folder where none was. */
  public static StoreBuilder.Built load(
      ClusterSpec spec, BulkSource source, BulkLoad.Sharing sharing) throws IOException {
    List<StoreBuilder.Built> built = new ArrayList<>();
    boolean isNew = !Presence.exists(spec.dir);
    found(
        spec,
        folder -> {
          try {
            built.add(folder.load(source, sharing));
          } catch (IOException | RuntimeException e) {
            if (isNew) {
              folder.delete();
            }
            throw e;
          }
        });
    return built.getFirst();
  }

  private static void found(ClusterSpec spec, ClusterFolder.Founder founder) throws IOException {
    if (ClusterShape.existsIn(spec.dir)) {
      throw new IOException(spec.dir + " already holds a cluster");
    }
    ClusterFolder.open(spec, founder).close();
  }

  /**
   * Creates or restarts a cluster. Returns once every node serves and Ledgerview's tables exist,
   * having written {@code cluster.json}.
   */
  public static LocalCluster start(ClusterSpec spec) throws IOException, InterruptedException {
    LocalCluster cluster =
        new LocalCluster(
            ClusterFolder.open(spec, folder -> folder.createVoters(Node::format)), spec);
    Runtime.getRuntime().addShutdownHook(new Thread(cluster::close, "stop-cluster"));
    try {
      cluster.spawnNodes(spec);
      cluster.awaitReady();
      cluster.nameHistory(spec);
      cluster.awaitReady();
      JsonFiles.write(ClusterFile.in(spec.dir), cluster.describe());
      return cluster;
    } catch (IOException | InterruptedException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** What {@code cluster.json} holds, with the current process ids. */
  public ClusterFile describe() {
    List<ClusterFile.Node> nodes = new ArrayList<>();
    for (int node = 0; node < shape.nodes(); node++) {
      ChildProcess child = children.get(node);
      nodes.add(
          new ClusterFile.Node(
              child.id(),
              node < shape.voters() ? "voter" : "listener",
              child.handle().pid(),
              shape.address(node, 0),
              "http://" + shape.address(node, 1),
              "http://" + shape.address(node, 2),
              folder.data(child.id()).toString(),
              child.command()));
    }
    ChildProcess mirror = mirror();
    return new ClusterFile(
        nodes,
        mirror == null
            ? null
            : new ClusterFile.Ledgerview(
                mirror.handle().pid(), folder.ledgerviewDatabase().toString(), mirror.command()),
        new ClusterFile.S3Credentials(LocalS3Key.ACCESS_KEY, folder.s3Secret()));
  }

  /** Voters, then listeners, then Ledgerview. */
  public List<ChildProcess> processes() {
    return List.copyOf(children);
  }

  /** The process called {@code voter-1}, {@code listener-1}, {@link #LEDGERVIEW} and so on. */
  public ChildProcess process(String id) {
    return children.stream()
        .filter(child -> child.id().equals(id))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no process is called " + id));
  }

  /** A node's own account of itself, or null if it does not answer promptly. */
  public @Nullable NodeStatus status(String id) {
    return readiness.status(describe().node(id).address());
  }

  /** Waits until a voter says that it leads, and returns its process. */
  public ChildProcess awaitLeader() throws IOException, InterruptedException {
    return process(readiness.awaitLeader(addresses(shape.voters())).getId());
  }

  /** Waits until every process is ready, and fails as soon as one has ended. */
  public void awaitReady() throws IOException, InterruptedException {
    for (int node = 0; node < shape.nodes(); node++) {
      ChildProcess child = children.get(node);
      boolean isVoter = node < shape.voters();
      readiness.awaitNode(
          child,
          shape.address(node, 0),
          folder.data(child.id()),
          children,
          () -> isVoter && readiness.wasRemoved(child.id(), addresses(shape.voters())));
    }
    ChildProcess mirror = mirror();
    if (mirror != null) {
      readiness.awaitMirror(mirror, folder.ledgerviewDatabase());
    }
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    children.stream().map(ChildProcess::stop).toList().forEach(CompletableFuture::join);
    readiness.close();
    try {
      folder.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Kills the processes and deletes the cluster's folder. */
  public void discard() throws IOException {
    children.forEach(ChildProcess::kill);
    close();
    folder.delete();
  }

  private void spawnNodes(ClusterSpec spec) throws IOException {
    for (int node = 0; node < shape.nodes(); node++) {
      String id = shape.id(node);
      String cores =
          node < shape.voters() ? spec.cores.voters() : spec.cores.listener(node - shape.voters());
      // The folder holds every node, so a copy of it is a whole cluster of its own.
      FolderHome.forget(folder.data(id));
      String profile = spec.small ? "small" : "node";
      String config = folder.config(id).toString();
      List<String> command =
          Commands.build(cores, profile, nodeFlags(spec, node), "node", "--config", config);
      spawn(id, spec.command.apply(id, command));
    }
  }

  /** Only the first leader knows the history, so Ledgerview starts after the nodes. */
  private void nameHistory(ClusterSpec spec) throws IOException, InterruptedException {
    List<String> voters = addresses(shape.voters());
    Seeds seeds =
        new Seeds(voters, Seeds.parseHistory(readiness.awaitLeader(voters).getHistoryId()));
    if (spec.namesHistory) {
      folder.nameHistory(seeds.historyId());
    }
    if (spec.ledgerview) {
      String profile = spec.small ? "small" : "ledgerview";
      spawn(
          LEDGERVIEW,
          Commands.build(
              spec.cores.ledgerview(), profile, List.of(), mirrorArguments(spec, seeds)));
    }
  }

  private String[] mirrorArguments(ClusterSpec spec, Seeds seeds) {
    List<String> arguments = new ArrayList<>(List.of("ledgerview", "run"));
    arguments.addAll(List.of("--seeds", seeds.toString()));
    arguments.addAll(List.of("--database", folder.ledgerviewDatabase().toString()));
    if (hasCredentials) {
      arguments.addAll(List.of("--credentials", folder.admin().toString()));
    }
    if (spec.billingPeriod != null) {
      arguments.addAll(List.of("--billing-period", spec.billingPeriod.millis() / 1000 + "s"));
    }
    return arguments.toArray(String[]::new);
  }

  /** Nodes claim their heaps at once, so together they get at most a quarter of the machine. */
  private List<String> nodeFlags(ClusterSpec spec, int node) {
    List<String> flags = new ArrayList<>();
    long share =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
            / 4
            / shape.nodes();
    if (!spec.small && share < FULL_HEAP_BYTES) {
      flags.add("-Xmx" + Math.max(LEAST_HEAP_BYTES, share));
    }
    if (!spec.small) {
      NodeConfig.Role role = node < shape.voters() ? VOTER : LISTENER;
      AotCaches.installed().ifPresent(caches -> flags.addAll(caches.useFlags(role)));
    }
    flags.addAll(spec.jvmFlags.apply(shape.id(node)));
    return flags;
  }

  private synchronized void spawn(String id, List<String> command) throws IOException {
    if (closed) {
      throw new IOException("the cluster was stopped while it started");
    }
    children.add(new ChildProcess(id, command, folder.log(id)));
  }

  private @Nullable ChildProcess mirror() {
    return children.size() > shape.nodes() ? children.getLast() : null;
  }

  private List<String> addresses(int firstNodes) {
    return IntStream.range(0, firstNodes).mapToObj(node -> shape.address(node, 0)).toList();
  }
}
