package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.UnavailableException;

/** Raising the format level cannot be undone, so every voter must be there for it. */
@Tag("slow")
class UpgradeRefusalTest {
  @Test
  void aVoterThatHasOnlyJustStoppedHoldsItUp(@TempDir Path dir) throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, 3, 0)) {
      for (String id : List.of("voter-1", "voter-2", "voter-3")) {
        cluster.stop(id);
        cluster.start(id, Build.NEW);
        cluster.awaitReady(id);
      }
      cluster.client.admin().transferLeader("voter-1");
      // Lets the leader's directory show every voter's new release.
      Thread.sleep(Duration.ofSeconds(3));
      cluster.stop("voter-3");

      // Each try is judged by itself. A client that retries may reach its deadline during one.
      var admin = cluster.client.withoutRetries().admin();
      long end = System.nanoTime() + Duration.ofSeconds(5).toNanos();
      do {
        assertThatThrownBy(admin::upgrade)
            .isInstanceOf(UnavailableException.class)
            .hasMessageContaining("voter-3 is not answering");
        Thread.sleep(100);
      } while (System.nanoTime() - end < 0);
      assertThat(cluster.status("voter-1").getFormatLevel()).isEqualTo(1);
    }
  }
}
