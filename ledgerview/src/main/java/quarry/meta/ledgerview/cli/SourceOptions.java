package quarry.meta.ledgerview.cli;

import java.util.List;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.UnavailableException;

/** Names the cluster. */
final class SourceOptions {
  private static final long RETRY_MS = 200;

  @Option(
      names = "--seeds",
      split = ",",
      paramLabel = "HOST:PORT",
      defaultValue = "127.0.0.1:7100",
      description = "One or more nodes of the cluster. Default: ${DEFAULT-VALUE}.")
  private List<String> seeds;

  ClientSource connect() {
    QuarryClient client = QuarryClient.builder(seeds).build();
    try {
      return new ClientSource(client, client.clusterId());
    } catch (RuntimeException e) {
      client.close();
      throw e;
    }
  }

  /** Connects, however long the cluster takes to come up. */
  ClientSource awaitCluster() throws InterruptedException {
    while (true) {
      try {
        return connect();
      } catch (UnavailableException e) {
        LoggerFactory.getLogger("ledgerview").warn("Waiting for the cluster: {}", e.getMessage());
        Thread.sleep(RETRY_MS);
      }
    }
  }
}
