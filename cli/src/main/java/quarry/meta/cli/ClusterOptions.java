package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterFile;

/** The options that say which cluster a command talks to. */
final class ClusterOptions {
  @Option(
      names = {"-s", "--seeds"},
      split = ",",
      paramLabel = "HOST:PORT",
      defaultValue = "${env:QUARRY_META_SEEDS:-127.0.0.1:7100}",
      description = "Any nodes of the cluster. Default: $QUARRY_META_SEEDS, or 127.0.0.1:7100.")
  private List<String> addresses;

  @Option(names = "--dir", paramLabel = "D", description = "The local cluster that 'up' runs in D.")
  private @Nullable Path dir;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long each call may take, retries included.")
  private @Nullable Double timeoutSeconds;

  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      defaultValue = "${env:QUARRY_META_CREDENTIALS}",
      description = "For a cluster with TLS. Default: $QUARRY_META_CREDENTIALS.")
  private @Nullable Path credentials;

  List<String> seeds() throws IOException {
    return dir == null ? addresses : ClusterFile.read(dir).addresses();
  }

  /** The mirror of the cluster in {@code --dir}, if that was given and has one. */
  ClusterFile.@Nullable Ledgerview localLedgerview() throws IOException {
    return dir == null ? null : ClusterFile.read(dir).ledgerview();
  }

  /** A client's settings, with this timeout unless the user gave one. */
  QuarryClient.Builder builder(Duration usualTimeout) throws IOException {
    QuarryClient.Builder builder =
        QuarryClient.builder(seeds())
            .timeout(
                timeoutSeconds == null
                    ? usualTimeout
                    : Duration.ofMillis(Math.round(timeoutSeconds * 1000)));
    return credentials == null || dir != null ? builder : builder.credentials(credentials);
  }
}
