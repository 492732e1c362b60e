package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.acceptance.MixedCluster.Build;
import quarry.meta.client.BucketDetails;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.client.Snapshot;
import quarry.meta.client.Summary;

/** Buckets that release 0.3.0 filled get ids and exact totals while they take writes. */
@Tag("slow")
class TotalsAfterUpgradeTest {
  private static final int KEYS = 400_000;
  private static final int WRITERS = 16;
  private static final int ROOM = 500;

  @Test
  void totalsAndQuotasAreExactUnderRacingWriters(@TempDir Path dir) throws Exception {
    try (MixedCluster cluster = new MixedCluster(dir, Build.THIRD, 1, 0);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Session session = cluster.client;
      cluster.ok(Build.THIRD, "mb empty");
      Stream<String> rows = IntStream.range(0, KEYS).mapToObj(i -> "lake,k" + i + "," + i + ",e");
      Path file = dir.resolve("rows.csv");
      Files.write(file, Stream.concat(Stream.of("bucket,key,size,etag"), rows).toList());
      cluster.ok(Build.THIRD, "import " + file + " --state-dir " + dir);
      cluster.stop("voter-1");
      cluster.start("voter-1", Build.NEW);

      // The writers wait for the leader, which begins to count as soon as it takes writes.
      AtomicBoolean stop = new AtomicBoolean();
      List<Future<?>> writers = new ArrayList<>();
      try {
        IntStream.range(0, WRITERS)
            .forEach(seed -> writers.add(threads.submit(() -> churn(session, seed, stop))));
        await()
            .atMost(MixedCluster.PATIENCE)
            .until(() -> session.describeBucket("lake").value().totals().isPresent());
        assertExact(session);
      } finally {
        stop.set(true);
      }
      for (Future<?> writer : writers) {
        writer.get();
      }

      long objects = session.summarize("lake", "").objects();
      session.updateBucket("lake", BucketUpdate.of().quotaObjects(objects + ROOM));
      AtomicInteger refused = new AtomicInteger();
      CompletableFuture.allOf(
              IntStream.range(0, 4 * ROOM)
                  .mapToObj(
                      i ->
                          session
                              .async()
                              .put("lake", PutOp.of("new" + i, 1, "e"))
                              .handle(
                                  (_, e) ->
                                      refused.addAndGet(
                                          e instanceof QuarryException known
                                                  && known.isQuotaExceeded()
                                              ? 1
                                              : 0)))
                  .toArray(CompletableFuture<?>[]::new))
          .join();
      assertThat(refused).hasValue(3 * ROOM);
      assertExact(session);
    }
  }

  private static void churn(Session session, int seed, AtomicBoolean stop) {
    for (Random random = new Random(seed); !stop.get(); ) {
      session.put("lake", PutOp.of("k" + random.nextInt(2 * KEYS), random.nextInt(1000), "e"));
      session.delete("lake", "k" + random.nextInt(2 * KEYS));
    }
  }

  private static void assertExact(Session session) {
    try (Snapshot snapshot = session.snapshot()) {
      List<BucketDetails> buckets = snapshot.describeBuckets("");
      assertThat(buckets)
          .extracting(BucketDetails::id)
          .hasSize(2)
          .doesNotHaveDuplicates()
          .doesNotContain(0L);
      for (BucketDetails bucket : buckets) {
        Summary sum = snapshot.summarize(bucket.info().name(), "");
        assertThat(bucket.totals()).contains(new BucketDetails.Totals(sum.objects(), sum.bytes()));
      }
    }
  }
}
