package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Predicate;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.launcher.LoopbackPorts;

/** Runs {@code status} and {@code voter} on a cluster that loses its voters one by one. */
@Tag("slow")
class OperatorCommandsTest {
  @Test
  void statusFollowsAClusterFromHealthyToStuck(@TempDir Path dir) throws Exception {
    LocalCluster cluster =
        LocalCluster.start(new ClusterSpec(dir).voters(3).listeners(1).withoutLedgerview().small());
    try {
      Cli cli = new Cli(dir);
      awaitStatus(cli, status -> status.path("failureTolerance").asInt() == 1);
      assertThat(cli.run("status").out()).containsPattern("\n  listener-1 ");

      assertADeadListenerIsReported(cluster, cli);

      cli.ok("voter", "lead", "voter-2");
      assertThat(cli.run("status", "--json").json().path("leader").asText()).isEqualTo("voter-2");
      // A voter that never catches up is never reported as added.
      assertThat(
              cli.run(
                      "voter",
                      "add",
                      "absent",
                      "127.0.0.1:" + LoopbackPorts.findFree(1),
                      "--timeout",
                      3)
                  .code())
          .isEqualTo(6);
      assertThat(cli.run("status").out()).contains("absent does not answer");
      cli.ok("voter", "remove", "absent");
      assertThat(cli.run("voter", "replace", "nobody", "voter-4", "127.0.0.1:1").code())
          .isEqualTo(2);

      cluster.process("voter-3").kill();
      JsonNode degraded = awaitStatus(cli, status -> status.path("available").asBoolean());
      assertThat(degraded.path("failureTolerance").asInt()).isZero();
      assertThat(degraded.path("advice").toString()).contains("voter-3 does not answer");

      cluster.process("voter-1").kill();
      Cli.Run stuck = cli.run("status");
      assertThat(stuck.code()).isEqualTo(5);
      assertThat(stuck.out()).contains("no quorum", "Start voter-1, voter-3");

      cluster.process("voter-1").restart();
      awaitStatus(cli, status -> status.path("available").asBoolean());
      cli.ok("voter", "remove", "voter-3");
      awaitStatus(
          cli,
          status -> status.path("available").asBoolean() && !status.toString().contains("voter-3"));
    } finally {
      cluster.discard();
    }
  }

  private static void assertADeadListenerIsReported(LocalCluster cluster, Cli cli)
      throws Exception {
    QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build();
    String voter = cluster.describe().voters().getFirst().address();
    try (client) {
      awaitTree(client, voter, 1);
      cluster.process("listener-1").kill();
      awaitTree(client, voter, 0);
    }
    assertThat(cli.run("status").out())
        .contains("0 of 1 ready", "No listener is ready", "listener-1 does not answer");
    cluster.process("listener-1").restart();
  }

  private static void awaitTree(QuarryClient client, String voter, int listeners) {
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> client.admin().statusAsync(voter, true).join().getListenersCount() == listeners);
  }

  private static JsonNode awaitStatus(Cli cli, Predicate<JsonNode> wanted)
      throws InterruptedException {
    Instant giveUp = Instant.now().plusSeconds(60);
    JsonNode status = cli.run("status", "--json").json();
    while (!wanted.test(status) && Instant.now().isBefore(giveUp)) {
      Thread.sleep(50);
      status = cli.run("status", "--json").json();
    }
    assertThat(wanted).accepts(status);
    return status;
  }
}
