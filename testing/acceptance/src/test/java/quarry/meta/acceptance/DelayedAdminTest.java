package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.ClusterAdmin;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterFile.Node;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.wire.Admin;
import quarry.meta.protocol.wire.LeaderTime;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** An operator's request that the network delayed must not undo a later one. */
@Tag("slow")
class DelayedAdminTest {
  private static final String NEVER = "9999999999999";

  @TempDir Path dir;
  private LocalCluster cluster;
  private Node voter;
  private QuarryClient client;
  private ClusterAdmin admin;

  @BeforeEach
  void start() throws Exception {
    cluster =
        LocalCluster.start(new ClusterSpec(dir).voters(1).listeners(0).withoutLedgerview().small());
    voter = cluster.describe().voters().getFirst();
    client = QuarryClient.builder(List.of(voter.address())).build();
    admin = client.withTimeout(Duration.ofSeconds(30)).admin();
    client.withTimeout(Duration.ofSeconds(30)).readIndex();
  }

  @AfterEach
  void stop() throws IOException {
    client.close();
    cluster.discard();
  }

  @Test
  void aRequestThatArrivesAfterALaterOneIsRefused() throws IOException {
    LeaderTime pass = send(removal().setDecideBy(LeaderTime.getDefaultInstance())).getLeaderTime();
    admin.addStorageClass("GOLD");

    send(removal().setDecideBy(pass));

    assertThat(admin.storageClasses()).contains("GOLD");
  }

  @Test
  void aFarOperatorGetsInBesideOneWhoKeepsAsking() throws Exception {
    admin.addStorageClass("GOLD");
    AtomicBoolean done = new AtomicBoolean();
    CompletableFuture<?> near =
        CompletableFuture.runAsync(
            () -> {
              while (!done.get()) {
                admin.addStorageClass("SILVER");
              }
            },
            Thread::startVirtualThread);

    Reply far = send(removal().setDecideBy(LeaderTime.getDefaultInstance()));
    for (int roundTrip = 0; roundTrip < 20 && far.hasLeaderTime(); roundTrip++) {
      Thread.sleep(500);
      far = send(removal().setDecideBy(far.getLeaderTime()));
    }
    done.set(true);
    near.join();

    assertThat(admin.storageClasses()).contains("SILVER").doesNotContain("GOLD");
  }

  @Test
  void requestsThatAreMadeTogetherAllSucceed() {
    List<String> names = IntStream.range(0, 20).mapToObj(i -> "CLASS_" + i).toList();

    names.stream()
        .map(
            name ->
                CompletableFuture.runAsync(
                    () -> admin.addStorageClass(name), Thread::startVirtualThread))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(admin.storageClasses()).containsAll(names);
  }

  @Test
  void aDelayedRequestOfAnOlderClientIsRefused() throws IOException {
    Request.Builder delayed = removal();
    admin.addStorageClass("GOLD");

    send(delayed);

    assertThat(admin.storageClasses()).contains("GOLD");
  }

  @Test
  void aJsonRequestWithNoDeadlineThatWasHeldOnTheWayIsRefused() throws Exception {
    HttpRequest held = json("remove-storage-class").build();
    assertThat(statusOf(json("add-storage-class").header("x-quarry-deadline", NEVER).build()))
        .isEqualTo(200);

    assertThat(statusOf(held)).isEqualTo(400);
    assertThat(admin.storageClasses()).contains("GOLD");
  }

  @Test
  void aJsonRequestThatWasHeldPastItsDeadlineIsRefused() throws Exception {
    String now = Long.toString(System.currentTimeMillis());
    HttpRequest held = json("remove-storage-class").header("x-quarry-deadline", now).build();
    assertThat(statusOf(json("add-storage-class").header("x-quarry-deadline", NEVER).build()))
        .isEqualTo(200);

    assertThat(statusOf(held)).isEqualTo(503);
    assertThat(admin.storageClasses()).contains("GOLD");
  }

  private static Request.Builder removal() {
    return Request.newBuilder().setId(1).setAdmin(Admin.newBuilder().setRemoveStorageClass("GOLD"));
  }

  private HttpRequest.Builder json(String operation) {
    return HttpRequest.newBuilder(URI.create(voter.http() + "/v1/" + operation))
        .header("Content-Type", "application/json")
        .POST(HttpRequest.BodyPublishers.ofString("{\"name\": \"GOLD\"}"));
  }

  private static int statusOf(HttpRequest request) throws Exception {
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }

  /** Sends one attempt, exactly as it is given. */
  private Reply send(Request.Builder request) throws IOException {
    try (NativeSocket socket = new NativeSocket(SocketFactory.getDefault(), voter.address())) {
      return socket.ask(request);
    }
  }
}
