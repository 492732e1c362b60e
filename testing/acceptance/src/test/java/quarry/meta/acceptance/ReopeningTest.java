package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.launcher.ChildProcess;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;

@Tag("slow")
class ReopeningTest {
  @Test
  void aVoterReturnsAfterItsConfigurationWasAwayWithItsData(@TempDir Path temp) throws Exception {
    ClusterSpec spec = new ClusterSpec(temp.resolve("cluster")).voters(1).listeners(0).small();
    LocalCluster cluster =
        LocalCluster.start(spec.withoutLedgerview().basePort(LoopbackPorts.findFree(3)));
    try {
      ChildProcess voter = cluster.process(cluster.awaitLeader().id());
      Path config = voter.log().resolveSibling("node.json");
      Path data = voter.log().resolveSibling("data");
      Path configAway = Files.move(config, temp.resolve("node.json"));
      Path dataAway = Files.move(data, temp.resolve("data"));
      await()
          .atMost(Duration.ofMinutes(2))
          .until(
              () ->
                  !voter.isAlive()
                      || Files.readString(voter.log()).contains("node.json, and will try again"));
      assertThat(voter.isAlive()).isTrue();

      Files.move(dataAway, data);
      Files.move(configAway, config);
      assertThat(cluster.awaitLeader().id()).isEqualTo(voter.id());
    } finally {
      cluster.discard();
    }
  }
}
