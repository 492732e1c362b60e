package quarry.meta.launcher;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import quarry.meta.files.Presence;

/**
 * What a local cluster's folder remembers between starts. It is first saved once the voters have
 * been created, so a folder that has it is never formatted again.
 */
record ClusterShape(
    int version,
    String clusterId,
    int voters,
    int listeners,
    int basePort,
    long logRetentionBytes) {
  static final int PORTS_PER_NODE = 3;

  private static final int VERSION = 1;
  private static final int MAX_VOTERS = 9;
  private static final int MAX_LISTENERS = 1000;
  private static final int LAST_PORT = 65_535;

  ClusterShape {
    require(version == VERSION, "this folder was made by another version of quarry-meta");
    require(voters >= 1 && voters <= MAX_VOTERS, "voters must be from 1 to " + MAX_VOTERS);
    require(
        listeners >= 0 && listeners <= MAX_LISTENERS,
        "listeners must be from 0 to " + MAX_LISTENERS);
    int highest = LAST_PORT + 1 - PORTS_PER_NODE * (voters + listeners);
    require(basePort >= 1 && basePort <= highest, "the base port must be from 1 to " + highest);
    require(logRetentionBytes >= 0, "the log retention cannot be negative");
  }

  static boolean existsIn(Path dir) throws IOException {
    return Presence.exists(file(dir));
  }

  static String clusterIdIn(Path dir) throws IOException {
    return JsonFiles.read(file(dir), ClusterShape.class).clusterId;
  }

  static ClusterShape create(ClusterSpec spec) throws IOException {
    int voters = requireNonNullElse(spec.voters, 5);
    int listeners = requireNonNullElse(spec.listeners, 3);
    Integer port = spec.basePort != null ? spec.basePort : spec.defaultBasePort;
    return new ClusterShape(
        VERSION,
        UUID.randomUUID().toString(),
        voters,
        listeners,
        port != null ? port : LoopbackPorts.findFree(PORTS_PER_NODE * (voters + listeners)),
        requireNonNullElse(spec.logRetentionBytes, 0L));
  }

  /** Listeners and the log retention may change. Voters and their addresses are in the log. */
  static ClusterShape restart(ClusterSpec spec) throws IOException {
    ClusterShape saved = JsonFiles.read(file(spec.dir), ClusterShape.class);
    requireUnchanged(spec, "--voters", spec.voters, saved.voters);
    requireUnchanged(spec, "--base-port", spec.basePort, saved.basePort);
    return new ClusterShape(
        VERSION,
        saved.clusterId,
        saved.voters,
        requireNonNullElse(spec.listeners, saved.listeners),
        saved.basePort,
        requireNonNullElse(spec.logRetentionBytes, saved.logRetentionBytes));
  }

  void save(Path dir) throws IOException {
    JsonFiles.write(file(dir), this);
  }

  int nodes() {
    return voters + listeners;
  }

  String id(int node) {
    return node < voters ? "voter-" + (node + 1) : "listener-" + (node - voters + 1);
  }

  /** The address of a node's native port, or of one of the two after it. */
  String address(int node, int offset) {
    return LoopbackPorts.HOST + ":" + (basePort + PORTS_PER_NODE * node + offset);
  }

  private static Path file(Path dir) {
    return dir.resolve("shape.json");
  }

  private static void requireUnchanged(
      ClusterSpec spec, String option, @Nullable Integer asked, int saved) {
    require(
        asked == null || asked == saved,
        "the cluster in %s was created with %s %d, which a restart cannot change"
            .formatted(spec.dir, option, saved));
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalArgumentException(problem);
    }
  }
}
