package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.launcher.ClusterSpec;
import quarry.meta.launcher.LocalCluster;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.transfer.ImportOptions;
import quarry.meta.transfer.ImportReport;
import quarry.meta.transfer.Importer;
import quarry.meta.transfer.Observer;

/** Somebody else takes the name of a bucket whose deletes are being undone. */
@ExtendWith(SharedCluster.Extension.class)
class ImportIntoLaterBucketTest {
  private static final BucketUpdate STRANGERS = BucketUpdate.of().owner("stranger");

  @TempDir Path dir;

  @Test
  void revivingGivesNothingToABucketThatIsMadeAgainMeanwhile(SharedCluster cluster)
      throws IOException {
    QuarryClient client = cluster.client();
    String bucket = cluster.newBucket() + "-revived";
    Observer racer =
        new Observer() {
          @Override
          public void onNotice(String message) {}

          @Override
          public void onProgress(double fraction, long rows) {
            client.deleteBucket(bucket);
            client.createBucket(bucket, STRANGERS);
          }
        };
    ImportOptions revive = new ImportOptions(null, null, UTF_8, null, false, true, 0);

    ImportReport report =
        new Importer(List.of(exportOf(client, List.of(bucket))), revive, racer)
            .load(client, dir, false);

    assertThat(ownerOf(client, bucket)).isEqualTo("stranger");
    assertThat(client.stat(bucket, "secret").object()).isEmpty();
    assertThat(report.unsettled()).isEqualTo(2);
  }

  @Test
  void aNameThatIsTakenDuringItsMigrationGetsNoObject(SharedCluster cluster) throws IOException {
    QuarryClient client = cluster.client();
    String bucket = cluster.newBucket();
    client.deleteBucket(bucket);
    Instant since = client.migrations().begin(bucket);
    client.createBucket(bucket, STRANGERS);

    Cli.Run run =
        new Cli(cluster.dir())
            .run(
                "import",
                exportOf(client, List.of(bucket)),
                "--revive",
                "--as-of",
                since,
                "--state-dir",
                dir);

    assertThat(ownerOf(client, bucket)).isEqualTo("stranger");
    assertThat(client.stat(bucket, "secret").object()).isEmpty();
    assertThat(run.out()).contains("2 unsettled");
  }

  @Test
  void revivingGivesALaterBucketNothingUntilItHasTheSameProperties(SharedCluster cluster)
      throws IOException {
    QuarryClient client = cluster.client();
    String bucket = cluster.newBucket();
    Path export = exportOf(client, List.of(bucket));

    Cli.Run refused = new Cli(cluster.dir()).run("import", export, "--revive", "--state-dir", dir);

    assertThat(ownerOf(client, bucket)).isEmpty();
    assertThat(client.stat(bucket, "secret").object()).isEmpty();
    assertThat(refused.code()).isEqualTo(4);
    assertThat(refused.err()).contains("update-bucket");

    client.updateBucket(bucket, BucketUpdate.of().owner("acme"));
    new Cli(cluster.dir()).ok("import", export, "--revive", "--state-dir", dir);
    assertThat(client.stat(bucket, "secret").object()).isPresent();
  }

  /** The import finds all names free, and then takes a while to reach the last. */
  @Test
  @Tag("slow")
  void aNameThatIsTakenJustBeforeTheImportMakesItGetsNoObject() throws Exception {
    Path home = dir.resolve("c");
    ClusterSpec spec = new ClusterSpec(home).voters(1).listeners(0);
    try (LocalCluster own = LocalCluster.start(spec.small().withoutLedgerview());
        QuarryClient client = QuarryClient.builder(own.describe().addresses()).build()) {
      // In the order in which the import makes them.
      List<String> buckets =
          List.copyOf(
              IntStream.range(10_000, 20_000).mapToObj(i -> "b-" + i).collect(Collectors.toSet()));
      String last = buckets.getLast();
      Path export = exportOf(client, buckets);
      CompletableFuture<Cli.Run> run =
          CompletableFuture.supplyAsync(
              () -> new Cli(home).run("import", export, "--state-dir", dir),
              Thread::startVirtualThread);
      await()
          .atMost(MixedCluster.PATIENCE)
          .pollInterval(Duration.ofMillis(1))
          .until(() -> !client.listBuckets("").isEmpty());

      boolean isTaken = tryToTake(client, last);

      assertThat(run.join().code()).isEqualTo(isTaken ? 4 : 0);
      assertThat(ownerOf(client, last)).isEqualTo(isTaken ? "stranger" : "acme");
      assertThat(client.stat(last, "secret").object().isEmpty()).isEqualTo(isTaken);
    }
  }

  private static boolean tryToTake(QuarryClient client, String bucket) {
    try {
      client.createBucket(bucket, STRANGERS);
      return true;
    } catch (QuarryException e) {
      assertThat(e.code()).isEqualTo(ErrorCode.BUCKET_ALREADY_EXISTS);
      return false;
    }
  }

  private static String ownerOf(QuarryClient client, String bucket) {
    return client.describeBucket(bucket).value().toRecord().getConfig().getOwner();
  }

  /** The cluster's own export of earlier buckets of these names. The last has an object. */
  private Path exportOf(QuarryClient client, List<String> buckets) throws IOException {
    String rows =
        buckets.stream()
            .map(
                "{\"bucket\":\"%s\",\"createdMs\":1000,\"bucketConfig\":{\"owner\":\"acme\"}}\n"
                    ::formatted)
            .collect(Collectors.joining());
    return Files.writeString(
        dir.resolve("deleted.jsonl"),
        """
        {"format":"quarry-meta-export","version":1,"clusterId":"%s","index":%d}
        %s{"bucket":"%s","key":"secret","size":1,"etag":"e"}
        {"end":"quarry-meta-export","rows":%d,"objects":1}
        """
            .formatted(
                client.clusterId(),
                client.readIndex(),
                rows,
                buckets.getLast(),
                buckets.size() + 1));
  }
}
