package quarry.meta.server;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.consensus.Peer;
import quarry.meta.consensus.ReplicaSettings;
import quarry.meta.files.LocalPaths;
import quarry.meta.files.WholeFile;
import quarry.meta.protocol.Addresses;
import quarry.meta.protocol.Seeds;
import quarry.meta.protocol.Zones;
import quarry.meta.security.Authority;

/**
 * A node's settings. The file lives outside the data folder, so that it survives a lost disk.
 *
 * @param version of the file's format
 * @param listen where the native port binds, as {@code host:port}; HTTP and S3 take the next two
 * @param advertise where others reach the native port. By default {@code listen}, or if that is
 *     every interface, this voter's entry in {@code voters}
 * @param dataDir relative to the file, unless absolute
 * @param voters for a voter, every voter; for a listener, one or more nodes to join through
 * @param votersAdded how many voters have been added to the cluster; a running voter keeps it
 * @param credentials the folder with this node's credentials; needed beyond loopback
 * @param hosts names under which S3 clients call the node, besides those in its certificate
 * @param zone the name of the node's site, if it has one
 * @param history the id of the only history that a listener may copy or serve
 */
public record NodeConfig(
    int version,
    String id,
    Role role,
    String clusterId,
    String listen,
    String advertise,
    String dataDir,
    List<Peer> voters,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int votersAdded,
    @Nullable String credentials,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> hosts,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) String zone,
    Tuning tuning,
    @Nullable String history) {
  public static final int VERSION = 1;

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
          .build();

  /** Whether a node takes part in elections and commits. */
  public enum Role {
    VOTER,
    LISTENER
  }

  /**
   * Settings that have defaults. Zero, or leaving one out of the file, selects the default.
   *
   * @param logRetentionBytes how much log to keep for replicas and mirrors that fall behind; by
   *     default, a share of the disk
   * @param maxLagMs the staleness past which the node refuses every read
   * @param memoryBytes memory outside the heap, for a voter's write buffers, or a listener's pages;
   *     by default, most of what the heap leaves
   * @param snapshotBytesPerSecond the most that this node sends to replicas that are catching up;
   *     by default, as much as harms neither its reads nor commits
   * @param maxChildren how many listeners this node feeds; by default, it depends on the cores
   * @param auditIntervalMs the pause between audits of the stored records against the log's digest
   */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public record Tuning(
      long logRetentionBytes,
      long maxLagMs,
      long memoryBytes,
      long snapshotBytesPerSecond,
      int maxChildren,
      long auditIntervalMs) {
    public static final Tuning DEFAULTS = new Tuning(0, 0, 0, 0, 0, 0);

    public Tuning withLogRetention(long bytes) {
      return new Tuning(
          bytes, maxLagMs, memoryBytes, snapshotBytesPerSecond, maxChildren, auditIntervalMs);
    }

    public Tuning withMemory(long bytes) {
      return new Tuning(
          logRetentionBytes, maxLagMs, bytes, snapshotBytesPerSecond, maxChildren, auditIntervalMs);
    }

    /** Returns these settings with this machine's defaults filled in. */
    public Tuning resolved() {
      Runtime machine = Runtime.getRuntime();
      return new Tuning(
          orDefault(logRetentionBytes, ReplicaSettings.USUAL_RETENTION_BYTES),
          orDefault(maxLagMs, 2_000),
          orDefault(memoryBytes, Sizing.defaultMemoryBytes()),
          orDefault(snapshotBytesPerSecond, Long.MAX_VALUE),
          (int) orDefault(maxChildren, machine.availableProcessors() == 1 ? 4 : 6),
          orDefault(auditIntervalMs, 3_600_000));
    }

    private static long orDefault(long value, long fallback) {
      require(value >= 0, "tuning values cannot be negative");
      return value == 0 ? fallback : value;
    }
  }

  public NodeConfig {
    require(version == VERSION, "\"version\" must be " + VERSION);
    require(
        id != null && id.matches("[\\w.-]{1,64}"), "\"id\" must be 1 to 64 of A-Z a-z 0-9 _ . -");
    require(role != null, "\"role\" must be voter or listener");
    require(clusterId != null && !clusterId.isEmpty(), "\"clusterId\" is missing");
    require(listen != null, "\"listen\" is missing");
    require(dataDir != null, "\"dataDir\" is missing");
    requireLocal("dataDir", dataDir);
    if (credentials != null) {
      requireLocal("credentials", credentials);
    }
    require(voters != null && !voters.isEmpty(), "\"voters\" must name at least one node");
    require(votersAdded >= 0, "\"votersAdded\" cannot be negative");
    for (Peer voter : voters) {
      require(voter != null && voter.address() != null, "each of \"voters\" needs an \"address\"");
      Addresses.parse(voter.address());
    }
    require(
        role != Role.VOTER
            || voters.stream().map(Peer::id).filter(Objects::nonNull).distinct().count()
                == voters.size(),
        "each of \"voters\" needs an \"id\" of its own");
    voters = List.copyOf(voters);
    advertise = Objects.requireNonNullElse(advertise, listen);
    for (Peer voter : voters) {
      if (isWildcard(advertise) && id.equals(voter.id())) {
        advertise = voter.address();
      }
    }
    // Without credentials a node may not listen there at all, and is told so.
    require(
        !isWildcard(advertise) || credentials == null,
        "no other machine can reach " + advertise + "; set \"advertise\" to this node's address");
    hosts = List.copyOf(Objects.requireNonNullElse(hosts, List.of()));
    hosts.forEach(Authority::checkHost);
    zone = zone == null || zone.isEmpty() ? Zones.NONE : Zones.checked(zone);
    tuning = Objects.requireNonNullElse(tuning, Tuning.DEFAULTS);
    if (history != null) {
      require(role == Role.LISTENER, "only a listener takes \"history\"");
      Seeds.parseHistory(history);
    }
  }

  /** The history that it names, or 0. */
  long historyId() {
    return history == null ? 0 : Seeds.parseHistory(history);
  }

  /** Reads a file, and makes its folders absolute. */
  public static NodeConfig read(Path file) throws IOException {
    try {
      return JSON.readValue(Files.readAllBytes(file), NodeConfig.class)
          .resolveAgainst(file.toAbsolutePath());
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is not a valid node configuration: " + describe(e), e);
    }
  }

  /** Jackson's own words name Java's classes, and neither the field nor the line. */
  private static String describe(JsonProcessingException e) {
    if (e.getCause() instanceof IllegalArgumentException invalid) {
      return String.valueOf(invalid.getMessage());
    }
    if (e instanceof MismatchedInputException wrong && !wrong.getPath().isEmpty()) {
      String field =
          wrong.getPath().stream()
              .map(JsonMappingException.Reference::getFieldName)
              .filter(Objects::nonNull)
              .collect(Collectors.joining(".", "\"", "\""));
      if (wrong instanceof UnrecognizedPropertyException) {
        return "there is no setting " + field;
      }
      boolean isNumber = wrong.getTargetType() != null && wrong.getTargetType().isPrimitive();
      return field + (isNumber ? " must be a whole number, with no unit" : " has a wrong value");
    }
    String line = e.getLocation() == null ? "" : "line " + e.getLocation().getLineNr() + ": ";
    return line + e.getOriginalMessage();
  }

  public void write(Path file) throws IOException {
    WholeFile.ORDINARY.writeText(
        file, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this) + "\n");
  }

  /** Rewrites a file with other voters, in one step that a power cut cannot tear. */
  static void replaceVoters(Path file, List<Peer> voters, int votersAdded) throws IOException {
    WholeFile.edit(file, contents -> withVoters(contents, voters, votersAdded));
  }

  /** Rewrites a listener's file in the same way, to name a history. */
  public static void nameHistory(Path file, long historyId) throws IOException {
    WholeFile.edit(
        file,
        contents ->
            bytesOf(
                JSON.readValue(contents, ObjectNode.class)
                    .put("history", Seeds.formatHistory(historyId))));
  }

  private static byte[] withVoters(byte[] contents, List<Peer> voters, int votersAdded)
      throws IOException {
    ObjectNode settings = JSON.readValue(contents, ObjectNode.class);
    settings.set("voters", JSON.valueToTree(voters));
    settings.put("votersAdded", votersAdded);
    return bytesOf(settings);
  }

  private static byte[] bytesOf(ObjectNode settings) {
    return (settings.toPrettyString() + "\n").getBytes(StandardCharsets.UTF_8);
  }

  public NodeConfig withTuning(Tuning other) {
    return with(zone, other, history);
  }

  public NodeConfig withZone(String other) {
    return with(other, tuning, history);
  }

  /** An id of 0 names none. */
  public NodeConfig withHistory(long historyId) {
    return with(zone, tuning, historyId == 0 ? null : Seeds.formatHistory(historyId));
  }

  private NodeConfig with(String otherZone, Tuning other, @Nullable String otherHistory) {
    return new NodeConfig(
        version,
        id,
        role,
        clusterId,
        listen,
        advertise,
        dataDir,
        voters,
        votersAdded,
        credentials,
        hosts,
        otherZone,
        other,
        otherHistory);
  }

  /** The names that this file gives the node. */
  List<String> ownHosts() {
    return Stream.concat(
            Stream.of(listen, advertise).map(address -> Addresses.parse(address).getHostString()),
            hosts.stream())
        .toList();
  }

  public Peer self() {
    return new Peer(id, advertise);
  }

  private NodeConfig resolveAgainst(Path file) {
    return new NodeConfig(
        version,
        id,
        role,
        clusterId,
        listen,
        advertise,
        file.resolveSibling(dataDir).toString(),
        voters,
        votersAdded,
        credentials == null ? null : file.resolveSibling(credentials).toString(),
        hosts,
        zone,
        tuning,
        history);
  }

  private static boolean isWildcard(String address) {
    String host = Addresses.parse(address).getHostString();
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(host);
    return literal != null && literal.isAnyLocalAddress();
  }

  private static void requireLocal(String setting, String folder) {
    try {
      LocalPaths.parse(folder);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException('"' + setting + "\": " + e.getMessage(), e);
    }
  }

  private static void require(boolean condition, String problem) {
    if (!condition) {
      throw new IllegalArgumentException(problem);
    }
  }
}
