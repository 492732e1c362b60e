package quarry.meta.cli;

import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterOptions;

/** Which cluster a command talks to, and how long it waits. */
final class ClientOptions extends ClusterOptions {
  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long each call may take, retries included.")
  private @Nullable Double timeoutSeconds;

  /** A client's settings, with this timeout unless the user gave one. */
  QuarryClient.Builder builder(Duration usualTimeout) throws IOException {
    return builder().timeout(timeoutOr(usualTimeout));
  }

  Duration timeoutOr(Duration usual) {
    return timeoutSeconds == null ? usual : Duration.ofMillis(Math.round(timeoutSeconds * 1000));
  }
}
