package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LoopbackPorts;

@Timeout(300)
class UpTest {
  @TempDir Path dir;

  private final List<Process> started = new ArrayList<>();
  private final Map<String, String> environment = new HashMap<>();

  @AfterEach
  void stop() {
    started.forEach(Process::destroy);
    started.forEach(process -> process.onExit().join());
  }

  @Test
  @Tag("slow")
  void stopsItsProcessesOnSigtermAndLosesNothingOnARestart() throws Exception {
    String port = Integer.toString(LoopbackPorts.findFree(6));
    Process first = up("--voters", "1", "--listeners", "1", "--base-port", port);
    ClusterFile cluster = awaitReady(first);
    try (QuarryClient client = QuarryClient.connect(cluster.listeners().getFirst().address())) {
      client.createBucket("kept");
      client.put("kept", PutOp.of("key", 7, "etag"));
    }

    assertThat(up().waitFor()).as("a second cluster on the same folder").isNotZero();
    assertThat(ClusterFile.in(dir)).exists();

    first.destroy();
    first.waitFor();
    assertThat(cluster.pids().values()).hasSize(3).allMatch(pid -> ProcessHandle.of(pid).isEmpty());
    assertThat(ClusterFile.in(dir)).doesNotExist();

    ClusterFile restarted = awaitReady(up());
    assertThat(restarted.addresses()).isEqualTo(cluster.addresses());
    try (QuarryClient client = QuarryClient.connect(restarted.addresses().getFirst())) {
      assertThat(client.stat("kept", "key").object().orElseThrow().size()).isEqualTo(7);
    }
  }

  @Test
  void itsProcessesIgnoreTheVariablesThatNameAnotherCluster() throws Exception {
    environment.put("QUARRY_META_CREDENTIALS", dir.resolve("other/admin").toString());
    String port = Integer.toString(LoopbackPorts.findFree(3));

    ClusterFile cluster = awaitReady(up("--voters", "1", "--listeners", "0", "--base-port", port));

    assertThat(cluster.pids().values())
        .hasSize(2)
        .allMatch(pid -> ProcessHandle.of(pid).isPresent());
  }

  private Process up(String... options) throws IOException {
    List<String> command =
        new ArrayList<>(Commands.small("up", "--small", "--dir", dir.toString()));
    command.addAll(List.of(options));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().putAll(environment);
    started.add(
        builder
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(dir.resolve("up.log").toFile()))
            .start());
    return started.getLast();
  }

  private ClusterFile awaitReady(Process up) throws IOException, InterruptedException {
    while (!Files.exists(ClusterFile.in(dir))) {
      assertThat(up.isAlive()).as(Files.readString(dir.resolve("up.log"))).isTrue();
      Thread.sleep(50);
    }
    return ClusterFile.read(dir);
  }
}
