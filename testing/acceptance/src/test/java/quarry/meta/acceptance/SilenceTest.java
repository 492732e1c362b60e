package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static quarry.meta.acceptance.MixedCluster.PATIENCE;
import static quarry.meta.acceptance.NamedCluster.VOTERS;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.QuarryClient;
import quarry.meta.faults.inject.Network;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;

/** Faults that close no connection. */
@Tag("slow")
class SilenceTest {
  @TempDir private Path dir;

  @Test
  void nodesReplaceConnectionsThatAProxySwallows() throws Exception {
    try (Network network = new Network()) {
      Map<String, String> proxies = new HashMap<>();
      ClusterSpec spec = new ClusterSpec(dir).voters(3).listeners(1).small().withoutLedgerview();
      spec.advertise((id, address) -> proxies.computeIfAbsent(id, _ -> network.proxy(id, address)));
      LocalCluster cluster = LocalCluster.start(spec);
      try (QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
        client.createBucket("before");

        network.swallowOpenConnections();

        // Each has the client's default ten seconds.
        client.createBucket("after");
        assertThat(
                client
                    .at(Objects.requireNonNull(Objects.requireNonNull(proxies.get("listener-1"))))
                    .statBucket("after"))
            .isPresent();
      } finally {
        cluster.discard();
      }
    }
  }

  /** Needs libfaketime. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLeaderWhoseClockRefusesEveryCertificateHandsOver(boolean isThirdVoterDown)
      throws Exception {
    String[] ips = {"127.0.0.11", "127.0.0.12", "127.0.0.13"};
    Path offset = Files.writeString(dir.resolve("offset"), "+0d");
    try (NamedCluster cluster = new NamedCluster(dir, ips)) {
      cluster.start(VOTERS.get(0), ips[0], NamedCluster.withClockOffsetIn(offset));
      cluster.start(VOTERS.get(1), ips[1]);
      cluster.start(VOTERS.get(2), ips[2]);
      cluster.awaitReady(ips);
      try (QuarryClient admin = cluster.client(cluster.at(ips[1]))) {
        Lead.moveTo(admin.admin(), VOTERS.get(0));
      }

      if (isThirdVoterDown) {
        cluster.kill(VOTERS.get(2));
        // Its last reading of the time counts for ten seconds more.
        Thread.sleep(11_000);
      }
      Files.writeString(offset, "-2d");

      await().atMost(PATIENCE).until(() -> cluster.log(VOTERS.get(0)).contains("clock is wrong"));
      try (QuarryClient client = cluster.client(cluster.at(ips[1]))) {
        client.createBucket("bucket");
        assertThat(client.admin().directory().getLeader().getId()).isNotEqualTo(VOTERS.get(0));
      }
    }
  }
}
