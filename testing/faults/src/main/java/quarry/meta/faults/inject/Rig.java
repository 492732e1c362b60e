package quarry.meta.faults.inject;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.faults.history.Recorder;
import quarry.meta.faults.workload.Target;
import quarry.meta.launcher.ChildProcess;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.Zones;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.server.NodeConfig;

/**
 * A local cluster behind proxies, with limits so small that compaction and catch-up are routine.
 */
public final class Rig implements AutoCloseable {
  private static final long LAG_LIMIT_MS = 2_000;

  /** A catch-up then takes long enough to be interrupted. */
  private static final long CHECKPOINT_BYTES_PER_SECOND = 2 << 20;

  /** A large workload has about ten times the data. */
  private static final long LARGE_CHECKPOINT_BYTES_PER_SECOND = 8 << 20;

  private static final long AUDIT_INTERVAL_MS = 3_000;
  private static final Duration STATUS_TIMEOUT = Duration.ofMillis(500);

  private final Shape shape;
  final Network network = new Network();
  final Disks disks;
  final Clocks clocks;
  private final Consumers consumers;

  /** Null unless the cluster is yet to be upgraded. */
  @Nullable Releases releases;

  final LocalCluster cluster;
  final QuarryClient client;
  final String clusterId;
  final List<String> voters;
  final List<String> listeners;

  /** By node, the address of its proxy. */
  final Map<String, String> advertised = new HashMap<>();

  /**
   * The cluster to start.
   *
   * @param maxChildren how many listeners a node feeds
   * @param volumes whether each node gets a {@link Volume}
   * @param large whether the voters get every sort of {@link Memory}, and Ledgerview keeps its
   *     inventory
   * @param ranges whether every listener gets memory for only a share of a large store
   * @param faketime libfaketime, to run the nodes under
   * @param postgres a JDBC URL for Ledgerview, in place of SQLite
   * @param oldLib the jars of release 0.5.0, on which the cluster then begins
   */
  public record Shape(
      int voters,
      int listeners,
      int maxChildren,
      long retentionBytes,
      @Nullable Integer basePort,
      boolean volumes,
      boolean large,
      boolean ranges,
      @Nullable Path faketime,
      @Nullable String postgres,
      @Nullable Path oldLib) {}

  /** Starts a new cluster. */
  public Rig(Path dir, Shape shape) throws IOException, InterruptedException {
    this.shape = shape;
    disks = new Disks(dir);
    clocks = new Clocks(dir, shape.faketime);
    consumers = new Consumers(dir, shape.postgres);
    Releases old = shape.oldLib == null ? null : new Releases(shape.oldLib);
    releases = old;
    ClusterSpec spec =
        new ClusterSpec(dir)
            .voters(shape.voters)
            .listeners(shape.listeners)
            .basePort(shape.basePort)
            .small()
            .withoutLedgerview()
            .command(
                (id, usual) ->
                    old == null
                        ? clocks.wrap(id, usual)
                        : old.firstCommand(id, clocks.wrap(id, usual)))
            .jvmFlags(id -> Handicaps.jvmFlags(id, shape.large && !shape.ranges))
            .advertise(
                (id, address) -> advertised.computeIfAbsent(id, _ -> network.proxy(id, address)))
            .configure(
                config -> config.withTuning(tuning(shape, config)).withZone(zone(shape, config)));
    try {
      if (shape.volumes) {
        disks.mount("voter", shape.voters);
        disks.mount("listener", shape.listeners);
      }
      if (old != null) {
        LocalCluster.create(
            spec.withoutNamedHistory(),
            voter -> old.format(dir.resolve(voter.id()).resolve("node.json")));
      }
      cluster = LocalCluster.start(spec);
    } catch (IOException | RuntimeException e) {
      disks.close();
      throw e;
    }
    voters = cluster.describe().voters().stream().map(ClusterFile.Node::id).toList();
    listeners = cluster.describe().listeners().stream().map(ClusterFile.Node::id).toList();
    client = QuarryClient.builder(cluster.describe().addresses()).build();
    clusterId = client.clusterId();
    consumers.startArchiver(voterAddresses());
    consumers.startMirror(voterAddresses(), shape.large);
  }

  /** Ends a rolling upgrade, and returns whether that worked. */
  public boolean upgrade(Recorder recorder) throws IOException, InterruptedException {
    boolean done = Objects.requireNonNull(releases).finish(this, recorder);
    if (done) {
      releases = null;
    }
    return done;
  }

  private List<String> voterAddresses() {
    return cluster.describe().voters().stream().map(ClusterFile.Node::address).toList();
  }

  private static String zone(Shape shape, NodeConfig node) {
    return shape.large ? Memory.inTurn(List.of("a", "b"), node.id()) : Zones.NONE;
  }

  private static NodeConfig.Tuning tuning(Shape shape, NodeConfig node) {
    return new NodeConfig.Tuning(
        shape.retentionBytes,
        LAG_LIMIT_MS,
        Memory.of(node, shape).bytes,
        shape.large ? LARGE_CHECKPOINT_BYTES_PER_SECOND : CHECKPOINT_BYTES_PER_SECOND,
        shape.maxChildren,
        AUDIT_INTERVAL_MS);
  }

  /** The library goes through the proxies. Calls to a chosen node go around them. */
  public Target target() {
    ClusterFile file = cluster.describe();
    return new Target(
        voters.stream().map(advertised::get).toList(),
        file.nodes().stream().map(node -> new Target.Node(node.id(), node.address())).toList(),
        voterAddresses(),
        null,
        file.s3Credentials(),
        consumers.database,
        shape.large ? consumers.inventory() : null,
        consumers.archive,
        LAG_LIMIT_MS);
  }

  List<String> nodes() {
    return Stream.concat(voters.stream(), listeners.stream()).toList();
  }

  ChildProcess process(String id) {
    return processes().stream().filter(child -> child.id().equals(id)).findAny().orElseThrow();
  }

  List<ChildProcess> processes() {
    return Stream.concat(cluster.processes().stream(), consumers.processes.stream()).toList();
  }

  Optional<NodeStatus> status(String id) {
    try {
      String address = cluster.describe().node(id).address();
      return Optional.of(client.withTimeout(STATUS_TIMEOUT).admin().status(address));
    } catch (QuarryException silent) {
      return Optional.empty();
    }
  }

  /** The status of a leader that is serving, if these voters include one. */
  Optional<NodeStatus> leaderAmong(List<String> ids) {
    return ids.stream()
        .flatMap(id -> status(id).stream())
        .filter(status -> status.getRole().equals("leader") && status.getReady())
        .findFirst();
  }

  /** What keeps the cluster from being whole, with every node at an index or beyond. */
  List<String> problems(long index) {
    List<String> problems = new ArrayList<>();
    for (ChildProcess child : processes()) {
      if (!child.isAlive()) {
        problems.add(child.id() + " ended by itself, with code " + child.onExit().join());
      }
    }
    for (String id : nodes()) {
      NodeStatus status = status(id).orElse(null);
      if (status == null) {
        problems.add(id + " does not answer");
      } else if (!status.getReady()
          || status.getAppliedIndex() < index
          || (voters.contains(id) && !status.getVerified())) {
        problems.add(id + " is not well: " + status.toString().replaceAll("\\s+", " "));
      }
    }
    return problems;
  }

  @Override
  public void close() throws IOException {
    try (network;
        disks;
        cluster;
        consumers;
        client) {
      cluster.processes().forEach(ChildProcess::kill);
      for (String id : voters) {
        Disks.forgetMark(clusterId, id);
      }
    }
  }
}
