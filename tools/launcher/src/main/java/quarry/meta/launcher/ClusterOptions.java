package quarry.meta.launcher;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.Seeds;

/** The options that say which cluster a command talks to. */
public class ClusterOptions {
  @Option(
      names = {"-s", "--seeds", "--addresses"},
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Any nodes of the cluster, and history=ID to act on no other. Default, except for load"
              + " and fault tests: $QUARRY_META_SEEDS, or 127.0.0.1:7100.")
  private @Nullable List<String> addresses;

  @Option(names = "--dir", paramLabel = "D", description = "The local cluster that 'up' runs in D.")
  private @Nullable Path dir;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      defaultValue = "${env:QUARRY_META_CREDENTIALS}",
      description = "For a cluster with TLS. Default: $QUARRY_META_CREDENTIALS.")
  private @Nullable Path credentials;

  /** For commands that fill a cluster with test data, which must never reach one by default. */
  public final void requireNamed(CommandLine command) {
    if ((dir == null) == (addresses == null)) {
      throw new ParameterException(command, "give either --dir or --seeds");
    }
  }

  /** Whether an option or the environment says where the cluster is. */
  public final boolean isNamed() {
    return dir != null || addresses != null || System.getenv("QUARRY_META_SEEDS") != null;
  }

  /** The seeds' addresses. */
  public final List<String> seeds() throws IOException {
    return seedsWithHistory().addresses();
  }

  /** Those whose majority says which history bare seeds stand for. */
  public final List<String> votingSeeds() throws IOException {
    List<String> all = seeds();
    return dir == null
        ? all
        : ClusterFile.read(dir).voters().stream().map(ClusterFile.Node::address).toList();
  }

  public final Seeds seedsWithHistory() throws IOException {
    if (dir != null && addresses != null) {
      throw new IllegalArgumentException("give either --dir or --seeds, not both");
    }
    if (dir != null) {
      return Seeds.parse(ClusterFile.read(dir).addresses());
    }
    String usual = System.getenv().getOrDefault("QUARRY_META_SEEDS", "127.0.0.1:7100");
    return Seeds.parse(addresses != null ? addresses : List.of(usual.split(",")));
  }

  /** None for a local cluster, whatever the environment says. */
  public final @Nullable Path credentials() {
    return dir == null ? credentials : null;
  }

  public final QuarryClient.Builder builder() throws IOException {
    return builder(seedsWithHistory());
  }

  /** With these seeds in place of the given ones. */
  public final QuarryClient.Builder builder(Seeds seeds) throws IOException {
    QuarryClient.Builder builder = QuarryClient.builder(seeds.words());
    if (dir != null) {
      // A cluster that crashed leaves its addresses behind, and another may have taken them.
      builder.clusterId(ClusterShape.clusterIdIn(dir));
    }
    Path folder = credentials();
    return folder == null ? builder : builder.credentials(folder);
  }

  /** Ledgerview's database, if the cluster is local and has one. */
  public final @Nullable String localDatabase() throws IOException {
    ClusterFile.Ledgerview local = dir == null ? null : ClusterFile.read(dir).ledgerview();
    return local == null ? null : local.database();
  }

  /** The S3 keys of a local cluster, or null for any other cluster. */
  public final ClusterFile.@Nullable S3Credentials localS3Keys() throws IOException {
    return dir == null ? null : ClusterFile.read(dir).s3Credentials();
  }

  /** The ids and pids of the cluster's processes, if it is local. */
  public final Map<String, Long> processes() throws IOException {
    return dir == null ? Map.of() : ClusterFile.read(dir).pids();
  }
}
