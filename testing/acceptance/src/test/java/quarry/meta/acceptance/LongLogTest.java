package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Snapshot;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.wire.NodeStatus;

/** Writes 700 MB, and needs 6 GB of free disk for the default share to hold what the log drops. */
@Tag("slow")
class LongLogTest {
  private static final int BATCHES = 700;
  private static final int KEYS = 250;

  @Test
  void byDefaultAReaderGoesOnFromBeyondTheLogThatReplicasUseEvenAfterARestart(@TempDir Path dir)
      throws Exception {
    ClusterSpec spec = new ClusterSpec(dir).voters(1).listeners(0).small().withoutLedgerview();
    LocalCluster cluster = LocalCluster.start(spec);
    String node = cluster.describe().addresses().getFirst();
    try (QuarryClient client = QuarryClient.connect(node)) {
      client.createBucket("bodies");
      Cursor cursor;
      try (Snapshot snapshot = client.snapshot()) {
        cursor = snapshot.cursor();
      }
      Random random = new Random(1);
      for (int batch = 0; batch < BATCHES; batch++) {
        client.batch("bodies", randomBodies(random));
      }
      await().until(() -> Files.notExists(dir.resolve("voter-1/data/log/0000000005.log")));
      cluster.close();
      cluster = LocalCluster.start(spec);

      ChangeStream stream = client.changesAfter(cursor);
      int changes = 0;
      do {
        changes += stream.next(Duration.ZERO).stream().mapToInt(e -> e.getChangesCount()).sum();
      } while (stream.lag() > 0);
      assertThat(changes).isEqualTo(BATCHES * KEYS);

      NodeStatus status = client.admin().status(node);
      assertThat(status.getFirstLogIndex()).isOne();
      assertThat(status.getLogBytes()).isGreaterThan(700_000_000);
      assertThat(status.getFirstLogTimeMs())
          .isPositive()
          .isLessThanOrEqualTo(client.statBucket("bodies").orElseThrow().created().toEpochMilli());
      assertThat(new Cli(dir).ok("status").out()).containsPattern("leader +\\d+ +\\d+ +\\d+[sm] ");
    } finally {
      cluster.discard();
    }
  }

  private static List<PutOp> randomBodies(Random random) {
    return IntStream.range(0, KEYS)
        .mapToObj(
            key -> {
              byte[] body = new byte[4000];
              random.nextBytes(body);
              return PutOp.of("key-" + key, body.length, "e").body(ByteString.copyFrom(body));
            })
        .toList();
  }
}
