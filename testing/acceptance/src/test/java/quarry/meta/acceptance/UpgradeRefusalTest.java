package quarry.meta.acceptance;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.MessageLite;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.Frames;
import quarry.meta.protocol.wire.Admin;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Hello;
import quarry.meta.protocol.wire.LeaderTime;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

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

      List<Reply> replies = new ArrayList<>();
      long end = System.nanoTime() + Duration.ofSeconds(5).toNanos();
      do {
        for (String id : List.of("voter-1", "voter-2")) {
          Reply reply = tryUpgrade(cluster.file.node(id).address());
          assertThat(reply.getError()).isIn(ErrorCode.UNAVAILABLE, ErrorCode.NOT_LEADER);
          replies.add(reply);
        }
        Thread.sleep(100);
      } while (System.nanoTime() - end < 0);
      assertThat(replies)
          .anyMatch(reply -> reply.getMessage().contains("voter-3 is not answering"));
      assertThat(cluster.status("voter-1").getFormatLevel()).isEqualTo(FormatLevel.SECOND);
    }
  }

  /** To the leader, a stopped listener looks like one that is between parents. */
  @Test
  void anOldListenerThatHasLeftTheTreeHoldsItUpForAWhile(@TempDir Path dir) throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, 1, 1)) {
      cluster.stop("voter-1");
      cluster.start("voter-1", Build.NEW);
      cluster.awaitReady("voter-1");
      String leader = cluster.file.node("voter-1").address();
      await()
          .atMost(MixedCluster.PATIENCE)
          .until(
              () ->
                  tryUpgrade(leader).getMessage().equals("upgrade these nodes first: listener-1"));
      long seen = System.nanoTime();

      cluster.stop("listener-1");
      await()
          .atMost(MixedCluster.PATIENCE)
          .until(() -> tryUpgrade(leader).getError() == ErrorCode.OK);

      assertThat(Duration.ofNanos(System.nanoTime() - seen)).isGreaterThan(Duration.ofSeconds(20));
    }
  }

  @Test
  void anOldListenerThatHasLeftTheTreeIsNamedBesideTheOthers(@TempDir Path dir) throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, 1, 2)) {
      cluster.stop("voter-1");
      cluster.start("voter-1", Build.NEW);
      cluster.awaitReady("voter-1");
      String leader = cluster.file.node("voter-1").address();
      String both = "upgrade these nodes first: listener-1, listener-2";
      Callable<String> answer = () -> tryUpgrade(leader).getMessage();
      await().atMost(MixedCluster.PATIENCE).until(answer, both::equals);

      cluster.stop("listener-2");

      assertThat(await().atMost(MixedCluster.PATIENCE).until(answer, not(both::equals)))
          .contains("listener-1", "listener-2");
    }
  }

  /** Asks once. The client would retry, and might reach its deadline during a try. */
  private static Reply tryUpgrade(String address) throws IOException {
    URI node = URI.create("//" + address);
    try (Socket socket = new Socket(node.getHost(), node.getPort())) {
      socket.setSoTimeout((int) MixedCluster.PATIENCE.toMillis());
      Hello.Builder hello = Hello.newBuilder().setProtocolVersion(Frames.PROTOCOL_VERSION);
      exchange(socket, hello.setNewestLevel(FormatLevel.NEWEST).build());
      Admin.Builder upgrade = Admin.newBuilder().setUpgrade(FormatLevel.NEWEST);
      Request.Builder request = Request.newBuilder().setAdmin(upgrade);
      Reply pass =
          Reply.parseFrom(
              exchange(socket, request.setDecideBy(LeaderTime.getDefaultInstance()).build()));
      return Reply.parseFrom(exchange(socket, request.setDecideBy(pass.getLeaderTime()).build()));
    }
  }

  private static byte[] exchange(Socket socket, MessageLite message) throws IOException {
    DataOutputStream out = new DataOutputStream(socket.getOutputStream());
    out.writeInt(message.getSerializedSize());
    message.writeTo(out);
    DataInputStream in = new DataInputStream(socket.getInputStream());
    return in.readNBytes(in.readInt());
  }
}
