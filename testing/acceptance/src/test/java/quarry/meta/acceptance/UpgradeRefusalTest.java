package quarry.meta.acceptance;

import static java.util.function.Predicate.not;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import javax.net.SocketFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.protocol.FormatLevel;
import quarry.meta.protocol.wire.Admin;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** Raising the format level cannot be undone, so every voter must be there for it. */
@Tag("slow")
class UpgradeRefusalTest {
  @Test
  void aVoterThatHasOnlyJustStoppedHoldsItUp(@TempDir Path dir) throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, 3, 0)) {
      for (String id : List.of("voter-1", "voter-2", "voter-3")) {
        cluster.restart(id, Build.NEW);
      }
      Lead.moveTo(cluster.client.admin(), "voter-1");
      // Lets the leader's directory show every voter's new release.
      Thread.sleep(Duration.ofSeconds(3));
      cluster.stop("voter-3");

      // The leader may also refuse because its directory still has the old release's report.
      boolean isNamed = false;
      long start = System.nanoTime();
      while (!isNamed || System.nanoTime() - start < Duration.ofSeconds(5).toNanos()) {
        assertThat(Duration.ofNanos(System.nanoTime() - start)).isLessThan(MixedCluster.PATIENCE);
        for (String id : List.of("voter-1", "voter-2")) {
          Reply reply = tryUpgrade(cluster.file.node(id).address());
          if (!reply.getMessage().startsWith("upgrade these nodes first: voter-")) {
            assertThat(reply.getError()).isIn(ErrorCode.UNAVAILABLE, ErrorCode.NOT_LEADER);
          }
          isNamed |= reply.getMessage().contains("voter-3 is not answering");
        }
        Thread.sleep(100);
      }

      assertThat(cluster.status("voter-1").getFormatLevel()).isEqualTo(FormatLevel.THIRD);
    }
  }

  /** To the leader, a stopped listener looks like one that is between parents. */
  @Test
  void anOldListenerThatHasLeftTheTreeHoldsItUpForAWhile(@TempDir Path dir) throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, 1, 1)) {
      cluster.restart("voter-1", Build.NEW);
      cluster.awaitListeners("voter-1", 1);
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
      cluster.restart("voter-1", Build.NEW);
      cluster.awaitListeners("voter-1", 2);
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
    try (NativeSocket socket = new NativeSocket(SocketFactory.getDefault(), address)) {
      Admin.Builder upgrade = Admin.newBuilder().setUpgrade(FormatLevel.NEWEST);
      return socket.ask(socket.withPass(Request.newBuilder().setAdmin(upgrade)));
    }
  }
}
