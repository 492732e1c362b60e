package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.Cursor;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Snapshot;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.server.NodeConfig;

/** A listener with a long log stops, and is then the only node with some entries. */
@Tag("slow")
class ReturningListenerTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @TempDir Path dir;

  @Test
  void itServesThemOnceItHasCaughtUpFromTheLog() throws Exception {
    assertServedAfterOutage(false);
  }

  @Test
  void itServesThemThoughItHasToCopyACheckpoint() throws Exception {
    assertServedAfterOutage(true);
  }

  private void assertServedAfterOutage(boolean isOutrun) throws Exception {
    ClusterSpec spec = new ClusterSpec(dir).voters(1).listeners(1).small().withoutLedgerview();
    LocalCluster cluster = LocalCluster.start(spec.configure(ReturningListenerTest::withLog));
    String voter = cluster.describe().node("voter-1").address();
    String listener = cluster.describe().node("listener-1").address();
    try (QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      client.createBucket("first");
      Cursor cursor;
      try (Snapshot snapshot = client.at(listener).snapshot()) {
        cursor = snapshot.cursor();
      }
      outrun(client, voter, cursor.index());
      client.at(listener).withTimeout(PATIENCE).listBuckets("");
      client.at(listener).fullEntriesAfter(cursor).nextPage(Duration.ZERO);

      cluster.process("listener-1").stop().join();
      if (isOutrun) {
        outrun(client, voter, client.readIndex());
      }
      cluster.process("listener-1").restart();
      cluster.awaitReady();
      client.at(listener).withTimeout(PATIENCE).listBuckets("");

      assertThatCode(() -> client.fullEntriesAfter(cursor).nextPage(Duration.ZERO))
          .doesNotThrowAnyException();
    } finally {
      cluster.discard();
    }
  }

  /** Neither size leaves anything for a cold log while the log proper is full. */
  private static NodeConfig withLog(NodeConfig config) {
    long bytes = config.role() == NodeConfig.Role.VOTER ? 64L << 10 : 256L << 20;
    return config.withTuning(config.tuning().withLogRetention(bytes));
  }

  /** Writes until the node's log lacks the entry after this index. */
  private static void outrun(QuarryClient client, String node, long index) throws Exception {
    try (Traffic _ = new Traffic(client, "after-" + index)) {
      await()
          .atMost(PATIENCE)
          .until(() -> client.admin().status(node).getFirstLogIndex() > index + 1);
    }
  }
}
