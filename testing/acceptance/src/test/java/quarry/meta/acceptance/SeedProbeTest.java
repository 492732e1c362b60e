package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.LoopbackPorts;

/** New readers ask every seed for its count of revocations, whatever is at that address. */
@Tag("slow")
class SeedProbeTest {
  private static final int READERS = 10;

  @TempDir Path temp;

  @ParameterizedTest
  @EnumSource(names = {"OLD", "NEW"})
  void readersAreServedBesideADeadOrSilentSeedAndNoNodeComplains(Build build) throws Exception {
    try (SecureCluster cluster = new SecureCluster(temp, build);
        ServerSocket silent = new ServerSocket(0, 100, InetAddress.getLoopbackAddress())) {
      for (String node : SecureCluster.NODES) {
        cluster.awaitReady(node);
      }
      assertThat(cluster.as("admin", "mb", "photos").code()).isZero();
      int loggedBefore = cluster.logs().length();

      for (String extra :
          List.of(
              cluster.listener(),
              "127.0.0.1:" + LoopbackPorts.findFree(1),
              "127.0.0.1:" + silent.getLocalPort())) {
        List<String> seeds = List.of((cluster.seeds() + "," + extra).split(","));
        for (int i = 0; i < READERS; i++) {
          try (QuarryClient reader =
              QuarryClient.builder(seeds)
                  .credentials(cluster.folder("admin"))
                  .timeout(Duration.ofSeconds(30))
                  .build()) {
            assertThat(reader.stat("photos", "k").object()).isEmpty();
          }
        }
      }

      assertThat(cluster.logs().substring(loggedBefore))
          .doesNotContainIgnoringCase("TLS")
          .doesNotContain("Exception");
    }
  }
}
