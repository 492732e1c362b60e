package quarry.meta.cli;

import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a command that runs until it is stopped serves its metrics. */
final class MetricsOptions {
  interface Server {
    Closeable start(String host, int port) throws IOException;
  }

  @Option(names = "--metrics-port", paramLabel = "PORT", description = "Serve /metrics here.")
  private @Nullable Integer port;

  @Option(
      names = "--metrics-host",
      paramLabel = "HOST",
      defaultValue = "127.0.0.1",
      description = "The address for --metrics-port. Default: ${DEFAULT-VALUE}.")
  private String host;

  /** Starts the server if a port was given. */
  Closeable serve(Server server) throws IOException {
    return port == null ? () -> {} : server.start(host, port);
  }
}
