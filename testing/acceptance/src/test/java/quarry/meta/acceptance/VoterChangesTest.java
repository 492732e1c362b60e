package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.ClusterAdmin;
import quarry.meta.client.OutcomeUnknownException;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.wire.VoterStatus;
import quarry.meta.server.NodeConfig;

/** What callers are told about changes of voters, on real processes. */
@Tag("slow")
class VoterChangesTest {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @TempDir Path dir;
  private LocalCluster cluster;
  private QuarryClient client;
  private ClusterAdmin admin;

  @BeforeEach
  void start() throws Exception {
    cluster =
        LocalCluster.start(new ClusterSpec(dir).voters(3).listeners(0).withoutLedgerview().small());
    client = QuarryClient.builder(cluster.describe().addresses()).build();
    admin = client.withTimeout(PATIENCE).admin();
    Lead.moveTo(admin, "voter-1");
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    cluster.discard();
  }

  @Test
  void aRemovalThatCannotCommitIsNotAnsweredAsDone() throws Exception {
    cluster.process("voter-2").pause();

    assertThat(removeByJson("voter-1", "voter-3")).isIn(400, 503, 504);
  }

  @Test
  void aLeaderThatMayHaveBeenDeposedDoesNotSayThatAVoterIsGone() throws Exception {
    cluster.process("voter-2").pause();
    cluster.process("voter-3").pause();

    assertThat(removeByJson("voter-1", "voter-4")).isIn(503, 504);
  }

  @Test
  void aFollowerForwardsTheRemovalOfTheLeaderAndAnswersOnceItIsDone() throws Exception {
    assertThat(removeByJson("voter-2", "voter-1")).isEqualTo(200);

    cluster.process("voter-1").kill();
    assertThat(admin.status(address(cluster.awaitLeader().id())).getVotersList())
        .extracting(VoterStatus::getId)
        .containsExactly("voter-2", "voter-3");
  }

  @Test
  void anAdditionThatIsStillWaitingDoesNotUndoARemoval() throws Exception {
    admin.removeVoter("voter-3");
    cluster.process("voter-3").kill();
    CompletableFuture<Void> addition =
        CompletableFuture.runAsync(() -> admin.addVoter("voter-3", address("voter-3")));
    await().atMost(PATIENCE).until(() -> members().contains("voter-3"));

    assertThat(removeByJson("voter-1", "voter-3")).isEqualTo(200);

    assertThatThrownBy(addition::join)
        .hasCauseInstanceOf(OutcomeUnknownException.class)
        .hasMessageContaining("voter-3 may have been removed since");
    assertThat(members()).containsExactly("voter-1", "voter-2");
  }

  @Test
  void aSoleVoterTakesASecondOnlyOnceItsOldImagesAreVouchedFor() {
    admin.removeVoter("voter-2");
    admin.removeVoter("voter-3");
    Cli cli = new Cli(dir);

    assertThat(cli.run("voter", "add", "voter-2", address("voter-2")).err())
        .contains("voter-1 is the only voter", "--no-old-images");
    assertThat(admin.status(address("voter-1")).getVotersList()).hasSize(1);

    cli.ok("voter", "add", "voter-2", address("voter-2"), "--no-old-images");
    assertThat(admin.status(address("voter-1")).getVotersList()).hasSize(2);
  }

  @Test
  void oneVoterGrowsToThreeOnlyOnceItsConfigurationCanRecordTheSecond() throws Exception {
    admin.removeVoter("voter-2");
    admin.removeVoter("voter-3");
    // A rewrite that was about to rename would put the hidden file back.
    await().atMost(PATIENCE).until(() -> NodeConfig.read(config("voter-1")).voters().size() == 1);
    // Permissions would not stop root from writing it.
    Path hidden = Files.move(config("voter-1"), dir.resolve("hidden.json"));
    admin.addSecondVoter("voter-2", address("voter-2"));

    assertThatThrownBy(() -> admin.addVoter("voter-3", address("voter-3")))
        .hasMessageContaining("set \"votersAdded\": 1 in the read-only configuration of voter-1");

    Files.move(hidden, config("voter-1"));
    await()
        .atMost(PATIENCE)
        .ignoreExceptions()
        .untilAsserted(() -> admin.addVoter("voter-3", address("voter-3")));
    for (String id : List.of("voter-1", "voter-2", "voter-3")) {
      await().atMost(PATIENCE).until(() -> NodeConfig.read(config(id)).votersAdded() == 2);
    }
  }

  private List<String> members() {
    String leader = admin.directory().getLeader().getAddress();
    return admin.status(leader.isEmpty() ? address("voter-1") : leader).getVotersList().stream()
        .map(VoterStatus::getId)
        .toList();
  }

  private int removeByJson(String at, String id) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(cluster.describe().node(at).http() + "/v1/remove-voter"))
            .header("x-quarry-deadline", "9999999999999")
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString("{\"id\": \"" + id + "\"}"))
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }

  private String address(String id) {
    return cluster.describe().node(id).address();
  }

  private Path config(String id) {
    return dir.resolve(id).resolve("node.json");
  }
}
