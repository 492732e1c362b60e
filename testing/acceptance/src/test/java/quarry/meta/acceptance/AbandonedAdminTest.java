package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ChildProcess;
import quarry.meta.launcher.ClusterFile.Node;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.Admin;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.LeaderTime;
import quarry.meta.protocol.wire.NodeAddress;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.RotateSecret;
import quarry.meta.security.Authority;
import quarry.meta.security.SecretRotation;

/** What is left of an operator's request, once its caller has moved on, must not spoil the next. */
@Tag("slow")
class AbandonedAdminTest {
  @TempDir Path dir;

  @Test
  void aNodeStopsForwardingARequestWhoseCallerHasClosed() throws Exception {
    LocalCluster cluster = start(1, 1);
    try (QuarryClient client = clientOf(cluster)) {
      client.admin().addStorageClass("GOLD");
      ChildProcess leader = cluster.awaitLeader();
      URI listener = URI.create(cluster.describe().listeners().getFirst().http());

      leader.pause();
      try (Socket caller = new Socket(listener.getHost(), listener.getPort())) {
        String body = "{\"name\": \"GOLD\"}";
        String head =
            "POST /v1/remove-storage-class HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n"
                    .formatted(listener.getAuthority(), body.length())
                + "Content-Type: application/json\r\nx-quarry-deadline: 9999999999999\r\n\r\n";
        caller.getOutputStream().write((head + body).getBytes(UTF_8));
        Thread.sleep(1000);
        caller.shutdownOutput();
        caller.setSoTimeout(60_000);
        caller.getInputStream().readAllBytes();
      }
      Thread.sleep(500);
      leader.resume();
      client.admin().addStorageClass("GOLD");
      Thread.sleep(Limits.HTTP_WRITE_TIME);

      assertThat(client.admin().storageClasses()).contains("GOLD");
    } finally {
      cluster.discard();
    }
  }

  @Test
  void aVoterIsNotAddedUntilItsRemovalHasBeenAnswered() throws Exception {
    LocalCluster cluster = start(3, 0);
    try (QuarryClient client = clientOf(cluster)) {
      client.readIndex();
      Node leader = cluster.describe().node(cluster.awaitLeader().id());
      Node other =
          cluster.describe().voters().stream().filter(v -> !v.equals(leader)).findAny().get();
      var address = NodeAddress.newBuilder().setId(other.id()).setAddress(other.address());

      try (NativeSocket socket = new NativeSocket(SocketFactory.getDefault(), leader.address())) {
        Request.Builder addition = request(2, Admin.newBuilder().setAddVoter(address));
        // The leader keeps a request until it has heard from this voter, or has given it up.
        cluster.process(other.id()).pause();
        Request.Builder removal =
            socket.withPass(request(1, Admin.newBuilder().setRemoveVoter(other.id())));
        socket.send(removal.build(), addition.setDecideBy(LeaderTime.getDefaultInstance()).build());
        Reply pass = socket.receive();
        assertThat(pass.getId()).as("%s", pass).isEqualTo(addition.getId());
        socket.send(addition.setDecideBy(pass.getLeaderTime()).build());
        Reply first = socket.receive();
        socket.receive();

        assumeThat(first.getId())
            .as("the removal had not ended: %s", first)
            .isEqualTo(addition.getId());
        assertThat(first.getError()).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(first.getMessage()).contains("opposite change");
        assertThat(socket.ask(socket.withPass(addition)).getMessage())
            .doesNotContain("opposite change");
      }
    } finally {
      cluster.discard();
    }
  }

  @Test
  void aDelayedRotationDoesNotEndTheOverlapOfItsRepeat() throws Exception {
    try (SecureCluster cluster = new SecureCluster(dir)) {
      for (String node : SecureCluster.NODES) {
        cluster.awaitReady(node);
      }
      cluster.credentials("add", "reader", "--role", "read");
      String oldToken = cluster.token("reader");
      Request.Builder delayed = interruptRotation(cluster);
      Path nextFile = cluster.folder("authority").resolve("next-access-keys.secret");
      String firstSecret = Files.readString(nextFile);

      try (QuarryClient client = cluster.client("admin")) {
        client.readIndex();
        String leader = client.admin().directory().getLeader().getAddress();
        try (var socket = new NativeSocket(cluster.jdkTls("admin").getSocketFactory(), leader)) {
          socket.withPass(delayed);
          Object[] words = {"credentials", "rotate", cluster.folder(""), "--overlap", "1h"};
          var repeat =
              CompletableFuture.supplyAsync(
                  () -> cluster.as("admin", words), Thread::startVirtualThread);
          // The repeat writes another secret between its look at the cluster and its request.
          while (!repeat.isDone() && holds(nextFile, firstSecret)) {
            Thread.onSpinWait();
          }
          socket.ask(delayed);
          assertThat(repeat.join().code()).as(repeat.join().err()).isZero();
        }
        for (String node : SecureCluster.NODES) {
          client.at(cluster.address(node)).readIndex();
        }
      }

      await()
          .atMost(MixedCluster.PATIENCE)
          .until(() -> cluster.post("list-buckets", "{}", oldToken).statusCode() == 200);
    }
  }

  /** Leaves the authority as a rotation does whose request is lost, and returns that request. */
  private static Request.Builder interruptRotation(SecureCluster cluster) {
    RotateSecret.Builder rotation =
        RotateSecret.newBuilder().setOverlapMs(Duration.ofHours(1).toMillis());
    assertThatThrownBy(
            () ->
                new SecretRotation(new Authority(cluster.folder("")))
                    .rotate(
                        true,
                        _ -> false,
                        fingerprint -> {
                          rotation.setFingerprint(fingerprint);
                          throw new CancellationException();
                        }))
        .isInstanceOf(CancellationException.class);
    return request(1, Admin.newBuilder().setRotateSecret(rotation));
  }

  private static boolean holds(Path file, String text) {
    try {
      return Files.readString(file).equals(text);
    } catch (IOException deleted) {
      return false;
    }
  }

  private static Request.Builder request(long id, Admin.Builder action) {
    return Request.newBuilder().setId(id).setAdmin(action);
  }

  private LocalCluster start(int voters, int listeners) throws Exception {
    return LocalCluster.start(
        new ClusterSpec(dir).voters(voters).listeners(listeners).withoutLedgerview().small());
  }

  private static QuarryClient clientOf(LocalCluster cluster) {
    List<String> voters = cluster.describe().voters().stream().map(Node::address).toList();
    return QuarryClient.builder(voters).timeout(Duration.ofMinutes(1)).build();
  }
}
