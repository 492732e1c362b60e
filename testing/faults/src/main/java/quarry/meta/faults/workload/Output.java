package quarry.meta.faults.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import quarry.meta.launcher.Commands;

/** How a {@code quarry-meta} command ended, and all that it printed. */
record Output(int code, String text) {
  static Output of(List<String> arguments) {
    List<String> command = new ArrayList<>(Commands.small(arguments.toArray(String[]::new)));
    // The heap that the root script gives exports.
    command.add(command.indexOf("-cp"), "-Xmx1g");
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String text = new String(process.getInputStream().readAllBytes(), UTF_8);
      return new Output(process.onExit().join().exitValue(), text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
