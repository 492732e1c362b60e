package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.Op;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.server.NodeConfig;

/** A false verdict would make every node throw its store away. */
@Tag("slow")
class AuditUnderLoadTest {
  private static final NodeConfig.Tuning AUDITS_AT_ONCE = new NodeConfig.Tuning(0, 0, 0, 0, 0, 1);
  private static final String BUCKET = "audited";

  private final Random random = new Random(1);

  @Test
  void bothStoresPassAuditsThatWritesOvertake(@TempDir Path dir) throws Exception {
    ClusterSpec spec = new ClusterSpec(dir).voters(1).listeners(1).small().withoutLedgerview();
    LocalCluster cluster =
        LocalCluster.start(spec.configure(config -> config.withTuning(AUDITS_AT_ONCE)));
    try (QuarryClient client = QuarryClient.builder(cluster.describe().addresses()).build()) {
      client.createBucket(BUCKET);
      for (int i = 0; i < 300; i++) {
        write(client);
      }
      for (int audit = 0; audit < 3; audit++) {
        long written = write(client);
        for (ClusterFile.Node node : cluster.describe().nodes()) {
          await()
              .atMost(Duration.ofMinutes(5))
              .pollInterval(Duration.ofMillis(1))
              .until(() -> write(client) > 0 && metric(node, "audited_index") > written);
        }
      }

      for (ClusterFile.Node node : cluster.describe().nodes()) {
        assertThat(metric(node, "unfinished_audits_total")).isZero();
        assertThat(Path.of(node.dataDir(), "damaged")).doesNotExist();
      }
    } finally {
      cluster.discard();
    }
  }

  /** Replaces and deletes short records, long ones and inline bodies. Returns the index. */
  private long write(QuarryClient client) {
    List<Op> ops = random.ints(0, 40_000).distinct().limit(200).mapToObj(this::change).toList();
    return client.batch(BUCKET, ops).index();
  }

  private Op change(int number) {
    String key = "folder-" + number % 100 + "/" + number;
    PutOp put = PutOp.of(key, 20, "etag");
    return switch (random.nextInt(4)) {
      case 0 -> DeleteOp.of(key);
      case 1 -> put.body(new byte[20]);
      case 2 -> put.metadata("name", "v".repeat(200));
      default -> put;
    };
  }

  private static double metric(ClusterFile.Node node, String name) throws IOException {
    String prefix = "quarry_meta_" + name + " ";
    try (InputStream in = URI.create(node.http() + "/metrics").toURL().openStream()) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith(prefix))
          .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
          .findFirst()
          .orElseThrow();
    }
  }
}
