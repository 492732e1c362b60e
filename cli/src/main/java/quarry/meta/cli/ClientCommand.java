package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import quarry.meta.client.QuarryClient;

/** A command that works through a client, and has the options common to those. */
abstract class ClientCommand implements Callable<Integer> {
  static final Duration TIMEOUT = Duration.ofSeconds(10);
  private static final Duration GLANCE = Duration.ofSeconds(1);

  @Mixin ClientOptions cluster;
  @Mixin Output output;

  /** Does the work, and returns the exit code. */
  abstract int run(QuarryClient client) throws IOException, InterruptedException;

  /** How long a call may take unless the user says otherwise. */
  Duration usualTimeout() {
    return TIMEOUT;
  }

  /** Reaches the cluster first, so that a wrong address does not take a long timeout to show. */
  static QuarryClient reached(QuarryClient client) {
    client.withTimeout(TIMEOUT).admin().directory();
    return client;
  }

  @Override
  public final Integer call() throws IOException, InterruptedException {
    try (QuarryClient client = cluster.builder(usualTimeout()).build()) {
      int exitCode = run(client);
      Path credentials = cluster.credentials();
      if (exitCode == ExitCode.OK && credentials != null) {
        FoundingRecord.noteIfServing(
            credentials, client.withTimeout(GLANCE).admin(), cluster.seeds());
      }
      return exitCode;
    }
  }
}
