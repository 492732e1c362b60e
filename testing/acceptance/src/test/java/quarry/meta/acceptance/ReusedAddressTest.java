package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;

/** One cluster's processes die, and another cluster starts at an address that they had. */
class ReusedAddressTest {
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
