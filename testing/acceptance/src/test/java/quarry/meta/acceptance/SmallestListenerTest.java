package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.ChangeStream;
import quarry.meta.client.Cursor;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Receipt;
import quarry.meta.launcher.ChildProcess;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ChangeEntry;
import quarry.meta.protocol.wire.NodeStatus;

/** A listener with the smallest heap that the manual allows, behind the heaviest batches. */
@Tag("slow")
@Timeout(300)
class SmallestListenerTest {
  private static final String BUCKET = "heavy";
  private static final int BATCHES = 6;
  private static final int HALF_BATCH = Limits.BATCH_KEYS / 2;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void itFollowsThemAndCatchesUpOnThemAndTheirChangesComeFromAVoter(@TempDir Path dir)
      throws IOException, InterruptedException {
    try (LocalCluster cluster = start(dir);
        QuarryClient client =
            QuarryClient.builder(cluster.describe().addresses())
                .timeout(Duration.ofMinutes(1))
                .build()) {
      ChildProcess listener = cluster.process(cluster.describe().nodes().getLast().id());
      long start = client.createBucket(BUCKET).index();

      awaitApplied(cluster, listener, write(client, "live"));
      assertLeavesToOthers(cluster, listener, client);
      listener.stop().join();
      long end = write(client, "missed");
      listener.restart();
      awaitApplied(cluster, listener, end);

      int changes = 0;
      ChangeStream stream = client.changesAfter(new Cursor(client.clusterId(), start));
      while (stream.cursor().index() < end) {
        changes += stream.next(Duration.ZERO).stream().mapToInt(ChangeEntry::getChangesCount).sum();
      }
      assertThat(changes).isEqualTo(2 * BATCHES * Limits.BATCH_KEYS + HALF_BATCH);
      assertThat(listener.isAlive()).as(Files.readString(listener.log())).isTrue();
    }
  }

  @Test
  void itFollowsALongRunOfTheHeaviestOverwritesBesideLargeReads(@TempDir Path dir)
      throws IOException, InterruptedException {
    try (LocalCluster cluster = start(dir);
        QuarryClient client =
            QuarryClient.builder(cluster.describe().addresses())
                .timeout(Duration.ofMinutes(1))
                .build()) {
      ChildProcess listener = cluster.process(cluster.describe().nodes().getLast().id());
      client.createBucket(BUCKET);
      List<String> keys =
          IntStream.range(0, Limits.BATCH_KEYS).mapToObj(i -> i + text(990)).toList();
      long index = 0;
      for (int round = 0; round < 40; round++) {
        String folder = round % 5 + "/";
        List<PutOp> puts =
            keys.stream()
                .map(
                    key ->
                        PutOp.of(
                                folder + key,
                                Limits.INLINE_BODY_BYTES,
                                "e".repeat(Limits.ETAG_BYTES))
                            .body(bytes(Limits.INLINE_BODY_BYTES))
                            .location(bytes(Limits.LOCATION_BYTES))
                            .metadata("m", text(2000)))
                .toList();
        index = client.batch(BUCKET, puts).index();
        assertThat(client.statMany(BUCKET, keys.stream().map(key -> folder + key).toList()).index())
            .isGreaterThanOrEqualTo(index);
      }
      awaitApplied(cluster, listener, index);
    }
  }

  @Test
  void itFollowsTheHeaviestOverwritesWhenTheyAreSentTogether(@TempDir Path dir)
      throws IOException, InterruptedException {
    try (LocalCluster cluster = start(dir);
        QuarryClient client =
            QuarryClient.builder(cluster.describe().addresses())
                .timeout(Duration.ofMinutes(1))
                .build()) {
      ChildProcess listener = cluster.process(cluster.describe().nodes().getLast().id());
      client.createBucket(BUCKET);
      List<PutOp> puts =
          IntStream.range(0, Limits.BATCH_KEYS)
              .mapToObj(
                  i ->
                      PutOp.of(i + text(990), Limits.INLINE_BODY_BYTES, text(Limits.ETAG_BYTES))
                          .body(bytes(Limits.INLINE_BODY_BYTES))
                          .location(bytes(Limits.LOCATION_BYTES))
                          .metadata("m", text(2000)))
              .toList();
      for (int round = 0; round < 10; round++) {
        List<CompletableFuture<Receipt>> receipts =
            IntStream.range(0, 4).mapToObj(_ -> client.async().batch(BUCKET, puts)).toList();
        awaitApplied(cluster, listener, lastIndex(receipts));
      }
    }
  }

  private static LocalCluster start(Path dir) throws IOException, InterruptedException {
    return LocalCluster.start(
        new ClusterSpec(dir)
            .voters(1)
            .listeners(1)
            .small()
            .withoutLedgerview()
            .logRetention(512L << 20)
            .jvmFlags(id -> List.of(id.startsWith("listener") ? "-Xmx64m" : "-Xmx1g")));
  }

  /** Its budget for replies has room for this entry, but its heap has none for the copies. */
  private void assertLeavesToOthers(
      LocalCluster cluster, ChildProcess listener, QuarryClient client) throws IOException {
    long index = client.batch(BUCKET, batch("half/").subList(0, HALF_BATCH)).index();
    awaitApplied(cluster, listener, index);
    ChangeStream stream =
        client
            .at(cluster.describe().nodes().getLast().address())
            .changesAfter(new Cursor(client.clusterId(), index - 1));
    assertThatThrownBy(() -> stream.next(Duration.ZERO))
        .hasMessageContaining("too large for this node's heap");
  }

  private static void awaitApplied(LocalCluster cluster, ChildProcess listener, long index)
      throws IOException {
    await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () -> {
              NodeStatus status = cluster.status(listener.id());
              return !listener.isAlive() || (status != null && status.getAppliedIndex() >= index);
            });
    assertThat(listener.isAlive()).as(Files.readString(listener.log())).isTrue();
  }

  /** Sends batches of nearly 9 MB together, and returns the index of the last. */
  private long write(QuarryClient client, String folder) {
    List<List<PutOp>> batches =
        IntStream.range(0, BATCHES).mapToObj(batch -> batch(folder + batch + "/")).toList();
    List<CompletableFuture<Receipt>> receipts =
        batches.stream().map(puts -> client.async().batch(BUCKET, puts)).toList();
    return lastIndex(receipts);
  }

  private static long lastIndex(List<CompletableFuture<Receipt>> receipts) {
    return receipts.stream().mapToLong(receipt -> receipt.join().index()).max().orElseThrow();
  }

  private List<PutOp> batch(String folder) {
    return IntStream.range(0, Limits.BATCH_KEYS)
        .mapToObj(
            i ->
                PutOp.of(folder + i + text(1000), Limits.INLINE_BODY_BYTES, text(100))
                    .body(bytes(Limits.INLINE_BODY_BYTES))
                    .location(bytes(Limits.LOCATION_BYTES))
                    .contentType(text(Limits.CONTENT_TYPE_BYTES))
                    .metadata("note", text(2000)))
        .toList();
  }

  private String text(int length) {
    return new String(random.ints(length, 'A', 'z').toArray(), 0, length);
  }

  private ByteString bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}
