package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.launcher.ChildProcess;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.storage.Disk;

@Tag("slow")
class EmptyNodeTest {
  @Test
  void aNodeThatHasHeardNothingDoesNotSayThatTheClusterNeedsAnUpgrade(@TempDir Path dir)
      throws Exception {
    ClusterSpec spec = new ClusterSpec(dir).voters(1).listeners(1).small().withoutLedgerview();
    try (LocalCluster cluster = LocalCluster.start(spec)) {
      ClusterFile.Node listener = cluster.describe().listeners().getFirst();
      cluster.processes().forEach(ChildProcess::kill);
      Disk.deleteTree(Path.of(listener.dataDir()));
      cluster.process(listener.id()).restart();

      Map<String, Object> request = Map.of("bucket", "logs", "fullRecords", true);
      var reply =
          await()
              .atMost(Duration.ofMinutes(1))
              .ignoreExceptions()
              .until(() -> ReadSite.post(listener, "list", request), Objects::nonNull);

      assertThat(reply.path("error").asText()).isEqualTo("Unavailable");
    }
  }
}
