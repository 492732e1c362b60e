package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.meta.acceptance.StandInStore.KEY;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.acceptance.StandInStore.Design;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.launcher.ClusterFile;

/** The command marks a bucket complete only if the store answers from its records. */
@ExtendWith(SharedCluster.Extension.class)
class StoreProofTest {
  private final SharedCluster cluster;
  private final QuarryClient client;
  private final String bucket;
  private final Cli cli;

  StoreProofTest(SharedCluster cluster) {
    this.cluster = cluster;
    client = cluster.client();
    bucket = cluster.newBucket();
    cli = new Cli(cluster.dir());
  }

  @BeforeEach
  void giveKeys() {
    ClusterFile.S3Credentials keys = cluster.describe().s3Credentials();
    System.setProperty("aws.accessKeyId", keys.accessKey());
    System.setProperty("aws.secretAccessKey", keys.secretKey());
  }

  @AfterEach
  void takeKeys() {
    System.clearProperty("aws.accessKeyId");
    System.clearProperty("aws.secretAccessKey");
  }

  @Test
  void aStoreThatAnswersFromTheRecordsIsMarkedAndKeepsItsObjects() throws IOException {
    long version = client.put(bucket, PutOp.of(KEY + "-not", 5, "e")).version();

    assertThat(mark(Design.RECORDS, bucket).code()).isZero();

    JsonNode stat = cli.ok("stat-bucket", bucket, "--json").json();
    assertThat(stat.path("complete").asBoolean()).isTrue();
    assertThat(stat.path("proved").asBoolean()).isTrue();
    assertThat(stat.path("objects").asInt()).isOne();
    assertThat(client.stat(bucket, KEY + "-not").object().orElseThrow().version())
        .isEqualTo(version);
  }

  @ParameterizedTest
  @CsvSource({
    "OWN_INDEX, HEAD does not show a record that was added here",
    "OWN_INDEX_FIRST, HEAD still shows its own object after the record was removed",
    "OWN_LISTINGS, listing does not show a record that was added here",
    "CACHED_GETS, GET still shows a record that was removed here",
    "UNRECORDED_WRITES, acknowledged a put that has no record"
  })
  void anyOtherStoreFailsAndIsLeftAsItWas(Design design, String reason) throws IOException {
    try (StandInStore store = new StandInStore(client, design)) {
      Cli.Run run = cli.run("update-bucket", bucket, "--complete", "--store", store.url());

      assertThat(run.code()).isEqualTo(4);
      assertThat(run.err()).contains(bucket + " is not proved", reason);
      assertThat(isMarked(bucket)).isFalse();
      assertThat(client.stat(bucket, KEY).object()).isEmpty();
      assertThat(design != Design.CACHED_GETS && store.holdsAnything()).isFalse();
    }
  }

  @Test
  void nothingIsMarkedWithoutAStoreOrThroughANode() {
    Cli.Run bare = cli.run("update-bucket", bucket, "--complete");
    Cli.Run node =
        cli.run(
            "update-bucket",
            bucket,
            "--complete",
            "--store",
            cluster.describe().listeners().getFirst().s3());

    assertThat(List.of(bare.code(), node.code())).containsOnly(2);
    assertThat(bare.err()).contains("give --store URL");
    assertThat(node.err()).contains("a node of quarry-meta answered");
    assertThat(isMarked(bucket)).isFalse();
  }

  @Test
  void whatAKilledRunLeftIsRemoved() throws IOException {
    client.put(bucket, PutOp.of(KEY, 0, "e").contentType("application/x-quarry-meta-proof"));

    assertThat(mark(Design.RECORDS, bucket).code()).isZero();
    assertThat(client.stat(bucket, KEY).object()).isEmpty();
  }

  @Test
  void aBucketThatFailsKeepsItsMarkAndStopsNoOther() throws IOException {
    String taken = cluster.newBucket();
    String full = cluster.newBucket();
    String guarded = cluster.newBucket();
    client.put(taken, PutOp.of(KEY, 0, "mine"));
    client.updateBucket(taken, BucketUpdate.of().complete(true).proved());
    client.updateBucket(full, BucketUpdate.of().quotaObjects(0));
    client.updateBucket(
        guarded, BucketUpdate.of().setting("policy", ByteString.copyFromUtf8("{}")));

    Cli.Run run = mark(Design.RECORDS, taken, full, guarded, "never-made", bucket);

    assertThat(run.code()).isEqualTo(4);
    assertThat(run.err().lines())
        .satisfiesExactly(
            line -> assertThat(line).contains(taken, "is reserved"),
            line -> assertThat(line).contains(full, "quota"),
            line -> assertThat(line).contains(guarded, "policy"),
            line -> assertThat(line).contains("never-made"));
    assertThat(Stream.of(taken, full, guarded, bucket).map(this::isMarked))
        .containsExactly(true, false, false, true);
    assertThat(client.stat(taken, KEY).object().orElseThrow().etag()).isEqualTo("mine");
  }

  @Test
  void aProgramCannotMarkABucketThatExists() {
    assertThatThrownBy(() -> client.updateBucket(bucket, BucketUpdate.of().complete(true)))
        .hasMessageContaining("--complete --store URL");
    assertThat(isMarked(bucket)).isFalse();
  }

  private Cli.Run mark(Design design, String... buckets) throws IOException {
    try (StandInStore store = new StandInStore(client, design)) {
      return cli.run(
          Stream.concat(
                  Stream.of("update-bucket", "--store", store.url(), "--complete=true"),
                  Stream.of(buckets))
              .toArray());
    }
  }

  private boolean isMarked(String name) {
    return client.statBucket(name).orElseThrow().complete();
  }
}
