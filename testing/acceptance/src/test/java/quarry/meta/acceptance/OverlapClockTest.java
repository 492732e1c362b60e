package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;
import static quarry.meta.acceptance.NamedCluster.VOTERS;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.ClusterAdmin;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;

/** Needs libfaketime. */
@Tag("slow")
class OverlapClockTest {
  @Test
  void noOverlapBeginsWhileTheOnlyTwoClocksDisagree(@TempDir Path dir) throws Exception {
    String[] ips = {"127.0.0.11", "127.0.0.12", "127.0.0.13"};
    try (NamedCluster cluster = new NamedCluster(dir, ips)) {
      cluster.start(VOTERS.get(0), ips[0]);
      cluster.start(
          VOTERS.get(1),
          ips[1],
          "env",
          "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
          "FAKETIME=+1h",
          "FAKETIME_DONT_FAKE_MONOTONIC=1",
          "FAKETIME_FORCE_MONOTONIC_FIX=0");
      cluster.start(VOTERS.get(2), ips[2]);
      cluster.awaitReady(ips);
      cluster.kill(VOTERS.get(2));
      // Its last reading of the time counts for ten seconds more.
      Thread.sleep(11_000);

      try (QuarryClient client = cluster.client(cluster.at(ips[0]))) {
        client.createBucket("bucket");
        var admin = client.withTimeout(Duration.ofSeconds(2)).admin();

        await()
            .atMost(MixedCluster.PATIENCE)
            .until(() -> refusal(admin).contains("no majority of the voters agrees on the time"));
      }
    }
  }

  /** Every call must fail, though one whose time is up during a try gives no reason. */
  private static String refusal(ClusterAdmin admin) {
    Throwable refusal =
        catchThrowable(() -> admin.rotateSecret("00000000000000AA", Duration.ofMinutes(1)));
    assertThat(refusal).as("the rotation is refused").isInstanceOf(QuarryException.class);
    return refusal.toString();
  }
}
