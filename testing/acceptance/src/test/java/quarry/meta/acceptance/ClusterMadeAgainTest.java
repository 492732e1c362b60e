package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;

/** A caller may hold a version of the cluster whose export a new one has imported. */
@Tag("slow")
class ClusterMadeAgainTest {
  @Test
  void theSameWritesGetOtherVersions(@TempDir Path dir) throws Exception {
    long first = versionInNewCluster(dir.resolve("first"));
    long second = versionInNewCluster(dir.resolve("second"));

    assertThat(second).isNotEqualTo(first);
  }

  private static long versionInNewCluster(Path dir) throws Exception {
    LocalCluster cluster =
        LocalCluster.start(new ClusterSpec(dir).voters(1).listeners(0).small().withoutLedgerview());
    try (QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      client.createBucket("data");
      return client.put("data", PutOp.of("a", 1, "e")).version();
    } finally {
      cluster.discard();
    }
  }
}
