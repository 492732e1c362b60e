package quarry.meta.launcher;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.files.Presence;

/** {@code cluster.json}: how to reach a running local cluster, and how to restart its processes. */
@JsonIgnoreProperties(ignoreUnknown = true)
public record ClusterFile(
    List<Node> nodes, @Nullable Ledgerview ledgerview, S3Credentials s3Credentials) {
  /**
   * One voter or listener.
   *
   * @param address where the native protocol listens, as {@code host:port}
   * @param command starts the process again, from any folder
   */
  public record Node(
      String id,
      String role,
      long pid,
      String address,
      String http,
      String s3,
      String dataDir,
      List<String> command) {}

  /** The mirror, and its SQLite file. */
  public record Ledgerview(long pid, String database, List<String> command) {}

  /** The keys that sign requests to the S3 endpoints. */
  public record S3Credentials(String accessKey, String secretKey) {
    @Override
    public String toString() {
      return "S3Credentials[" + accessKey + "]";
    }
  }

  public static Path in(Path dir) {
    return dir.resolve("cluster.json");
  }

  /** Reads the file in a cluster's folder. */
  public static ClusterFile read(Path dir) throws IOException {
    if (!Presence.exists(in(dir))) {
      throw new IOException(
          "no cluster is running in %s; start one with: quarry-meta up --dir %s"
              .formatted(dir, dir));
    }
    return JsonFiles.read(in(dir), ClusterFile.class);
  }

  /** Every node's native address. */
  public List<String> addresses() {
    return nodes.stream().map(Node::address).toList();
  }

  /** Every process's pid, by its id. */
  public Map<String, Long> pids() {
    Map<String, Long> pids = new LinkedHashMap<>();
    nodes.forEach(node -> pids.put(node.id, node.pid));
    if (ledgerview != null) {
      pids.put(LocalCluster.LEDGERVIEW, ledgerview.pid);
    }
    return pids;
  }

  public List<Node> voters() {
    return nodes.stream().filter(node -> node.role.equals("voter")).toList();
  }

  public List<Node> listeners() {
    return nodes.stream().filter(node -> node.role.equals("listener")).toList();
  }

  public Node node(String id) {
    return nodes.stream()
        .filter(node -> node.id.equals(id))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no node is called " + id));
  }
}
