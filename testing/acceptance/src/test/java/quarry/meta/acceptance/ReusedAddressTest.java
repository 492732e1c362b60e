package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.archive.Archive;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.Commands;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.sql.Dialects;

/** One cluster's processes die, and another cluster starts at an address that they had. */
@Tag("slow")
class ReusedAddressTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Test
  void nothingThatIsMeantForTheFirstReachesTheSecond(@TempDir Path temp) throws Exception {
    int port = LoopbackPorts.findFree(6);
    LocalCluster first = start(temp.resolve("first"), port, 1);
    try {
      ClusterFile.Node listener = first.describe().listeners().getFirst();
      first.process(first.describe().voters().getFirst().id()).kill();
      LocalCluster second = start(temp.resolve("second"), port, 0);
      try (QuarryClient client = QuarryClient.connect(second.describe().addresses().getFirst())) {
        JsonNode forwarded = ReadSite.post(listener, "create-bucket", Map.of("bucket", "json"));
        first.process(listener.id()).kill();
        assertThat(Files.exists(ClusterFile.in(temp.resolve("first")))).isTrue();
        Cli.Run command = new Cli(temp.resolve("first")).run("mb", "cli", "--timeout", 2);

        assertThat(client.listBuckets("")).isEmpty();
        assertThat(forwarded.path("error").asText()).isEqualTo("Unavailable");
        assertThat(command.code()).isNotZero();
        assertThat(command.err()).contains(client.clusterId());
      } finally {
        second.discard();
      }
    } finally {
      first.discard();
    }
  }

  @Test
  void toolsThatResumeFindTheirOwnClusterBehindIt(@TempDir Path temp) throws Exception {
    int port = LoopbackPorts.findFree(6);
    LocalCluster own = start(temp.resolve("own"), port, 0);
    LocalCluster other = start(temp.resolve("other"), port + 3, 0);
    String address = own.describe().addresses().getFirst();
    List<Process> tools = new ArrayList<>();
    try (QuarryClient client = QuarryClient.connect(address)) {
      String cursor = client.snapshot().cursor().token();
      startTools(temp, address, cursor, tools);
      awaitTools(temp, client.createBucket("before").index(), tools);
      tools.forEach(tool -> tool.destroyForcibly().onExit().join());
      tools.clear();
      long index = client.createBucket("after").index();

      // While its own cluster is silent, each tool hears only the other.
      own.process("voter-1").pause();
      startTools(temp, other.describe().addresses().getFirst() + "," + address, cursor, tools);
      await()
          .atMost(PATIENCE)
          .until(
              () ->
                  !tools.stream().allMatch(Process::isAlive)
                      || (hasWaited(temp, "ledgerview")
                          && hasWaited(temp, "archive")
                          && hasWaited(temp, "watch")));
      own.process("voter-1").resume();

      awaitTools(temp, index, tools);
      client.put("before", PutOp.of("watched", 1, "e"));
      await()
          .atMost(PATIENCE)
          .until(() -> Files.readString(temp.resolve("watch.log")).contains("watched"));
    } finally {
      tools.forEach(tool -> tool.destroyForcibly().onExit().join());
      own.discard();
      other.discard();
    }
  }

  private static void startTools(Path temp, String seeds, String cursor, List<Process> tools)
      throws IOException {
    for (List<String> tool :
        List.of(
            List.of("ledgerview", "run", "--database", temp + "/views.db"),
            List.of("watch", "before", "--after", cursor),
            List.of("archive", temp + "/archive"))) {
      List<String> command = new ArrayList<>(Commands.small(tool.toArray(String[]::new)));
      command.addAll(List.of("--seeds", seeds, "--timeout", "2"));
      tools.add(
          new ProcessBuilder(command)
              .redirectErrorStream(true)
              .redirectOutput(temp.resolve(tool.getFirst() + ".log").toFile())
              .start());
    }
  }

  private static boolean hasWaited(Path temp, String tool) throws IOException {
    return Files.readString(temp.resolve(tool + ".log"))
        .contains(tool.equals("watch") ? "Still waiting" : "Waiting for the cluster");
  }

  private static void awaitTools(Path temp, long index, List<Process> tools) {
    await()
        .atMost(PATIENCE)
        .failFast(() -> assertThat(tools).allMatch(Process::isAlive))
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              assertThat(Archive.open(temp.resolve("archive")).end().index())
                  .isGreaterThanOrEqualTo(index);
              try (DatabaseSnapshot views =
                  DatabaseSnapshot.open(Dialects.of(temp + "/views.db"))) {
                assertThat(views.published("bucket_usage").index()).isGreaterThanOrEqualTo(index);
              }
            });
  }

  private static LocalCluster start(Path dir, int port, int listeners) throws Exception {
    return LocalCluster.start(
        new ClusterSpec(dir)
            .voters(1)
            .listeners(listeners)
            .basePort(port)
            .small()
            .withoutLedgerview());
  }
}
