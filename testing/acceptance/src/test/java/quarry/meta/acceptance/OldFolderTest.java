package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.UnavailableException;
import quarry.meta.launcher.ChildProcess;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;
import quarry.meta.protocol.wire.NodeStatus;
import quarry.meta.storage.StorageOptions;

/** A real sole voter on a folder that is old, or a copy. */
@Tag("slow")
class OldFolderTest {
  @Test
  void aSoleVoterRefusesAnOldFolderAfterARebootAndGoesOnWithItsOwn(@TempDir Path temp)
      throws Exception {
    Path dir = temp.resolve("c");
    LocalCluster cluster = soleVoter(dir);
    ClusterFile.Node voter = cluster.describe().voters().getFirst();
    try (QuarryClient client = QuarryClient.connect(voter.address())) {
      client.createBucket("early");
      Path mark =
          StorageOptions.defaultMarkFolder()
              .resolve(StorageOptions.markName(client.clusterId(), voter.id()));
      Path data = Path.of(voter.dataDir());
      ChildProcess process = cluster.process(voter.id());
      process.kill();
      copy(data, temp.resolve("old"));
      Files.delete(mark);
      process.restart();
      cluster.awaitReady();
      client.createBucket("late");

      process.kill();
      Files.move(data, temp.resolve("own"));
      Files.move(temp.resolve("old"), data);
      Files.delete(mark);
      process.restart();
      NodeStatus status =
          await()
              .atMost(Duration.ofMinutes(1))
              .until(
                  () -> cluster.status(voter.id()),
                  seen ->
                      seen != null && (seen.getReady() || seen.getProblem().contains("lost data")));
      assertThat(status).matches(seen -> !seen.getReady(), "refuses");

      process.kill();
      Files.move(data, temp.resolve("old"));
      Files.move(temp.resolve("own"), data);
      process.restart();
      cluster.awaitReady();
      assertThat(client.listBuckets("")).hasSize(2);
    } finally {
      cluster.discard();
    }
  }

  @Test
  void aSoleVotersCopyStartsElsewhereOnlyOnceTheMoveIsVouchedFor(@TempDir Path temp)
      throws Exception {
    LocalCluster cluster = soleVoter(temp.resolve("c"));
    ClusterFile.Node voter = cluster.describe().voters().getFirst();
    String address = voter.address().replace("127.0.0.1", "127.0.0.21");
    Process moved = null;
    try (QuarryClient client = QuarryClient.connect(voter.address());
        QuarryClient elsewhere = QuarryClient.connect(address)) {
      client.createBucket("early");
      cluster.process(voter.id()).kill();
      copy(Path.of(voter.dataDir()), temp.resolve("copy"));
      JsonMapper json = new JsonMapper();
      ObjectNode settings =
          json.readValue(temp.resolve("c/voter-1/node.json").toFile(), ObjectNode.class);
      Path config = temp.resolve("node.json");
      json.writeValue(
          config.toFile(),
          settings.put("listen", address).put("advertise", address).put("dataDir", "copy"));
      Path output = temp.resolve("output");
      ProcessBuilder node =
          new ProcessBuilder(new ArrayList<>(Commands.small("node", "--config", config.toString())))
              .redirectErrorStream(true)
              .redirectOutput(output.toFile());

      moved = node.start();
      assertThat(moved.waitFor(1, TimeUnit.MINUTES)).isTrue();
      assertThat(output).content().contains("last ran at " + voter.address(), "--moved");

      node.command().add("--moved");
      moved = node.start();
      assertThat(elsewhere.withTimeout(Duration.ofMinutes(1)).listBuckets("")).hasSize(1);
    } finally {
      if (moved != null) {
        moved.destroyForcibly().waitFor();
      }
      cluster.discard();
    }
  }

  /** The address is pointed at the copy's machine, and later back. Each has its own marks. */
  @Test
  void aCopyAtTheSameAddressTakesNoWriteThatItsOriginalWouldLack(@TempDir Path temp)
      throws Exception {
    LocalCluster cluster = soleVoter(temp.resolve("c"));
    ClusterFile.Node voter = cluster.describe().voters().getFirst();
    Process copy = null;
    try (QuarryClient client =
        QuarryClient.builder(List.of(voter.address())).timeout(Duration.ofMinutes(1)).build()) {
      client.createBucket("early");
      Path mark =
          StorageOptions.defaultMarkFolder()
              .resolve(StorageOptions.markName(client.clusterId(), voter.id()));
      cluster.process(voter.id()).kill();
      copy(Path.of(voter.dataDir()), temp.resolve("copy"));
      JsonMapper json = new JsonMapper();
      ObjectNode settings =
          json.readValue(temp.resolve("c/voter-1/node.json").toFile(), ObjectNode.class);
      Path config = temp.resolve("node.json");
      json.writeValue(config.toFile(), settings.put("dataDir", "copy"));
      Files.delete(mark);
      copy =
          new ProcessBuilder(Commands.small("node", "--config", config.toString()))
              .redirectErrorStream(true)
              .redirectOutput(temp.resolve("output").toFile())
              .start();
      assertThat(copy.waitFor(1, TimeUnit.MINUTES)).isTrue();
      assertThat(temp.resolve("output")).content().contains("may be a copy", "--moved");
      Files.delete(mark);
      cluster.process(voter.id()).restart();

      client.createBucket("late");
      assertThat(client.listBuckets("")).hasSize(2);
    } finally {
      if (copy != null) {
        copy.destroyForcibly().waitFor();
      }
      cluster.discard();
    }
  }

  @Test
  void aClientAndAListenerThatKnowOfALaterVoterDoNotFollowTheFoundersImage(@TempDir Path temp)
      throws Exception {
    int port = LoopbackPorts.findFree(30);
    LocalCluster cluster =
        LocalCluster.start(
            new ClusterSpec(temp.resolve("c"))
                .voters(1)
                .listeners(1)
                .basePort(port)
                .small()
                .withoutLedgerview());
    String founder = cluster.describe().voters().getFirst().address();
    String listener = cluster.describe().node("listener-1").address();
    String second = "127.0.0.1:" + (port + 25);
    Path home = temp.resolve("c/voter-1");
    ChildProcess process = cluster.process("voter-1");
    Process added = null;
    try (QuarryClient client =
        QuarryClient.builder(List.of(founder)).timeout(Duration.ofMinutes(1)).build()) {
      client.createBucket("early");
      Path mark =
          StorageOptions.defaultMarkFolder()
              .resolve(StorageOptions.markName(client.clusterId(), "voter-1"));
      process.kill();
      copy(home, temp.resolve("image"));
      process.restart();
      JsonMapper json = new JsonMapper();
      ObjectNode settings = json.readValue(home.resolve("node.json").toFile(), ObjectNode.class);
      Path config = temp.resolve("node.json");
      json.writeValue(
          config.toFile(),
          settings
              .put("id", "voter-2")
              .put("listen", second)
              .put("advertise", second)
              .put("dataDir", "second"));
      added =
          new ProcessBuilder(Commands.small("node", "--config", config.toString()))
              .redirectErrorStream(true)
              .redirectOutput(temp.resolve("output").toFile())
              .start();
      cluster.awaitReady();
      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(() -> client.admin().status(second).getId().equals("voter-2"));
      Cli.PLAIN.ok("voter", "add", "voter-2", second, "--no-old-images", "--seeds", founder);
      client.createBucket("late");
      assertThat(client.at(listener).listBuckets("")).hasSize(2);

      try (QuarryClient informed =
          QuarryClient.builder(List.of(founder)).timeout(Duration.ofMinutes(1)).build()) {
        informed.createBucket("later");
        process.kill();
        added.destroyForcibly().waitFor();
        Files.move(home, temp.resolve("own"));
        Files.move(temp.resolve("image"), home);
        Files.delete(mark);
        // The image must not hear the listener's proof before it has elected itself.
        cluster.process("listener-1").kill();
        process.restart();
        cluster.awaitLeader();
        cluster.process("listener-1").restart();
        await().atMost(Duration.ofMinutes(1)).until(() -> cluster.status("listener-1") != null);

        assertThatThrownBy(() -> informed.withTimeout(Duration.ofSeconds(5)).createBucket("lost"))
            .isInstanceOf(UnavailableException.class);

        process.kill();
        Files.move(home, temp.resolve("image"));
        Files.move(temp.resolve("own"), home);
        Files.delete(mark);
        process.restart();
        added =
            new ProcessBuilder(Commands.small("node", "--config", config.toString()))
                .redirectErrorStream(true)
                .redirectOutput(temp.resolve("output").toFile())
                .start();
        informed.createBucket("last");
        assertThat(informed.at(listener).listBuckets("")).hasSize(4);
      } finally {
        Files.deleteIfExists(
            mark.resolveSibling(StorageOptions.markName(client.clusterId(), "voter-2")));
      }
    } finally {
      if (added != null) {
        added.destroyForcibly().waitFor();
      }
      cluster.discard();
    }
  }

  private static LocalCluster soleVoter(Path dir) throws Exception {
    return LocalCluster.start(
        new ClusterSpec(dir)
            .voters(1)
            .listeners(0)
            .basePort(LoopbackPorts.findFree(3))
            .small()
            .withoutLedgerview());
  }

  private static void copy(Path from, Path to) throws Exception {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
