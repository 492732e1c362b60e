package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.archive.ArchiveOptions;
import quarry.meta.archive.Archiver;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;

/** A client whose seeds belong to two histories refuses, for good, the calls that name neither. */
@Tag("slow")
@Timeout(200)
class RestartedArchiverTest {
  @Test
  void everyCallNamesTheArchivesHistory(@TempDir Path dir) throws Exception {
    LocalCluster cluster =
        LocalCluster.start(
            new ClusterSpec(dir.resolve("cluster"))
                .voters(1)
                .listeners(0)
                .small()
                .withoutLedgerview());
    try {
      List<String> seeds = cluster.describe().addresses();

      assertThat(historyLearntByArchiving(seeds, dir.resolve("archive"))).isNotZero();
      assertThat(historyLearntByArchiving(seeds, dir.resolve("archive"))).isZero();
    } finally {
      cluster.discard();
    }
  }

  /** A client learns one only from a call that names none. */
  private static long historyLearntByArchiving(List<String> seeds, Path folder) throws IOException {
    try (QuarryClient client = QuarryClient.builder(seeds).build();
        Archiver archiver = Archiver.open(folder, client, ArchiveOptions.UNCHANGED)) {
      do {
        archiver.step();
      } while (archiver.archive().isEmpty());
      return client.cursor().historyId();
    }
  }
}
