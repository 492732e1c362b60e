package quarry.meta.cli;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** When callers moved to a restored cluster, which no log records. */
final class ServedSince {
  @Option(
      names = "--served-since",
      paramLabel = "TIME",
      converter = PastOptions.TimeConverter.class,
      description = "Since when this cluster alone has taken writes, if that was before `adopt`.")
  private @Nullable Instant time;

  long millis() {
    return time == null ? Long.MAX_VALUE : time.toEpochMilli();
  }
}
