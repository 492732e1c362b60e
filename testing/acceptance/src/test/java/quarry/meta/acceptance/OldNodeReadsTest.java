package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.acceptance.MixedCluster.PATIENCE;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.Cursor;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Session;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Scan;

/** This release's client reads at a listener of 0.1.0, which hears of each write a little late. */
@Tag("slow")
class OldNodeReadsTest {
  private static final Request SCAN = Request.newBuilder().setScan(Scan.newBuilder()).build();

  @Test
  void defaultReadsReflectEveryAcknowledgedWrite(@TempDir Path dir) throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, 1, 1);
        QuarryClient reader = QuarryClient.connect(cluster.file.node("listener-1").address())) {
      Session writer = cluster.client.withTimeout(PATIENCE);
      Cursor start = new Cursor(reader.clusterId(), writer.createBucket("logs").index());
      Session listener = reader.at(cluster.file.node("listener-1").address()).withTimeout(PATIENCE);
      List<LongSupplier> reads =
          List.of(
              () -> listener.async().send(SCAN).join().getIndex(),
              () -> listener.async().readChanges(start, Duration.ZERO).join().index(),
              listener::readIndex);

      for (int i = 0; i < 300; i++) {
        long written = writer.put("logs", PutOp.of("key", i, "e")).index();
        assertThat(reads.get(i % 3).getAsLong()).as("read " + i).isGreaterThanOrEqualTo(written);
      }
    }
  }
}
