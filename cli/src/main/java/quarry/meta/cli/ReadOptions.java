package quarry.meta.cli;

import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quarry.meta.client.Session;

/** The options that say how fresh a read must be. */
final class ReadOptions {
  @Option(
      names = "--max-staleness",
      paramLabel = "MS",
      description = "Accept an answer this old. By default, reads are linearizable.")
  private @Nullable Long maxStalenessMs;

  Session apply(Session session) {
    return maxStalenessMs == null
        ? session
        : session.withMaxStaleness(Duration.ofMillis(maxStalenessMs));
  }
}
