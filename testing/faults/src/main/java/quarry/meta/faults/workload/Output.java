package quarry.meta.faults.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import quarry.meta.faults.history.History;
import quarry.meta.launcher.Commands;

/** How a {@code quarry-meta} command ended, and all that it printed. */
record Output(int code, String text) {
  /** The codes that docs/reference/cli.md gives. */
  static final int FAILED = 1;

  static final int CONFLICT = 4;
  static final int UNAVAILABLE = 5;
  static final int OUTCOME_UNKNOWN = 6;
  static final int PARTLY_DONE = 8;
  static final int KILLED = 137;

  static Output of(List<String> arguments) {
    return of(arguments, null);
  }

  /** Sends SIGKILL after a time, if one is given. */
  static Output of(List<String> arguments, @Nullable Duration killAfter) {
    List<String> command = new ArrayList<>(Commands.small(arguments.toArray(String[]::new)));
    // The heap that the root script gives exports.
    command.add(command.indexOf("-cp"), "-Xmx1g");
    try {
      Process process = Commands.process(command).redirectErrorStream(true).start();
      if (killAfter != null) {
        // Unlike the process's own method, the handle's leaves the output readable.
        CompletableFuture.delayedExecutor(killAfter.toNanos(), TimeUnit.NANOSECONDS)
            .execute(process.toHandle()::destroyForcibly);
      }
      String text = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new Output(process.onExit().join().exitValue(), text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** What {@code --json} printed. */
  List<JsonNode> jsonLines() throws IOException {
    List<JsonNode> objects = new ArrayList<>();
    for (String line : text.lines().filter(each -> each.startsWith("{")).toList()) {
      objects.add(History.JSON.readTree(line));
    }
    return objects;
  }
}
