package quarry.meta.acceptance;

import static java.util.stream.Collectors.joining;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import quarry.meta.launcher.ClusterFile;
import quarry.meta.protocol.Limits;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;

/** Asks a node's JSON and S3 ports for the largest replies of {@link WorstShapes}, until closed. */
final class HttpFlood implements AutoCloseable {
  private static final int CALLERS_PER_READ = 4;

  private final ExecutorService callers = Executors.newCachedThreadPool();
  private final AtomicInteger jsonAnswers = new AtomicInteger();
  private final AtomicInteger s3Answers = new AtomicInteger();
  private final S3Client s3;
  private volatile boolean closed;

  HttpFlood(ClusterFile cluster, ClusterFile.Node node) {
    s3 = S3Clients.to(cluster, node).build();
    JsonCaller json = new JsonCaller(node, WorstShapes.FULL);
    String bucket = "'bucket':'" + WorstShapes.FULL + "'";
    for (int count : List.of(Limits.BATCH_KEYS / 4, Limits.BATCH_KEYS)) {
      String keys =
          IntStream.range(0, count)
              .mapToObj(i -> "'" + WorstShapes.key(i).toStringUtf8() + "'")
              .collect(joining(","));
      repeat(json, "stat-many", bucket + ",'keys':[" + keys + "]");
    }
    repeat(json, "list", bucket + ",'fullRecords':true");
    repeat(json, "list-uploads", bucket);
    repeat(json, "list-buckets", "");
    repeat(s3Answers, () -> s3.listBuckets().hasBuckets());
    repeat(s3Answers, () -> s3.listObjectsV2(l -> l.bucket(WorstShapes.NAMES)).hasContents());
    repeat(s3Answers, () -> s3.listMultipartUploads(l -> l.bucket(WorstShapes.FULL)).hasUploads());
  }

  void awaitAnswersOnBothPorts() {
    await().atMost(Duration.ofMinutes(2)).until(() -> jsonAnswers.get() > 0 && s3Answers.get() > 0);
  }

  private void repeat(JsonCaller json, String operation, String fields) {
    repeat(jsonAnswers, () -> json.postOnly(operation, fields).status() == 200);
  }

  private void repeat(AtomicInteger answers, Callable<Boolean> read) {
    for (int i = 0; i < CALLERS_PER_READ; i++) {
      var _ =
          callers.submit(
              () -> {
                while (!closed) {
                  try {
                    answers.addAndGet(read.call() ? 1 : 0);
                  } catch (IOException | SdkException _) {
                    // A node may refuse a greedy caller, or close its connection.
                  }
                }
                return null;
              });
    }
  }

  @Override
  public void close() {
    closed = true;
    callers.shutdownNow();
    s3.close();
    callers.close();
  }
}
