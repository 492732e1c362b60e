package quarry.meta.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LoopbackPorts;

/** Runs the tutorial's commands up to its job, with other folders and ports. */
@Tag("slow")
class TutorialTest {
  @TempDir Path dir;
  private final List<Process> started = new ArrayList<>();

  @Test
  void itReachesAJobInSixCommands() throws IOException {
    String page = Files.readString(Path.of("../../docs/tutorial/getting-started.md"));
    List<String> lines = page.substring(0, page.indexOf("## Store records")).lines().toList();
    List<String> commands =
        lines.stream()
            .filter(line -> line.matches("(\\./|export |\\$ ).*"))
            .map(line -> line.replaceFirst("^\\$ ", ""))
            .toList();
    assertThat(commands).hasSizeLessThanOrEqualTo(6).contains("pip install pyarrow");
    String result = lines.get(lines.indexOf("$ " + commands.getLast()) + 1);
    int port = LoopbackPorts.findFree(30);
    String address = "127.0.0.1:" + (port + 29);
    String exported = "export AWS_EC2_METADATA_DISABLED=true no_proxy=127.0.0.1\n";
    try {
      for (String given : commands) {
        String command = given.replace("/tmp", dir.toString()).replace("127.0.0.1:9000", address);
        if (command.startsWith("export ")) {
          exported += command + "\n";
        } else if (command.startsWith("./quarry-meta up")) {
          runUntil("Ready", exported, command + " --small --base-port " + port);
        } else if (command.startsWith("./quarry-meta example-store")) {
          runUntil("Serving S3", exported, command.replace(" &", " --listen " + address));
        } else if (!command.startsWith("pip ")) {
          runUntil(result, exported, command.replace("python3", SeaweedFs.program("python")));
        }
      }
    } finally {
      started.reversed().forEach(Process::destroy);
      started.forEach(process -> process.onExit().join());
    }
  }

  private void runUntil(String printed, String exported, String command) throws IOException {
    String program = Commands.small().stream().map(word -> "'" + word + "'").collect(joining(" "));
    Path script = dir.resolve("command-" + started.size());
    Files.writeString(script, exported + "exec " + command.replace("./quarry-meta", program));
    Path log = dir.resolve("log-" + started.size());
    Process process =
        Commands.process(List.of("bash", script.toString()))
            .directory(Path.of("../..").toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    started.add(process);
    await()
        .atMost(MixedCluster.PATIENCE)
        .until(() -> !process.isAlive() || Files.readString(log).contains(printed));
    assertThat(Files.readString(log)).contains(printed);
  }
}
