package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import example.store.ObjectStore.Step;
import java.io.ByteArrayInputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.BucketUpdate;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The example store under quotas, bills and tenants' limits. */
@Tag("slow")
class ObjectStoreLimitsTest extends ExampleStoreFixture {
  private long billedBytes() {
    return client.describeBucket(bucket).value().totals().orElseThrow().bytes().longValueExact();
  }

  private S3Client tenant() {
    return ExampleStore.s3(store.endpoint)
        .credentialsProvider(ExampleStore.keys("neighbour"))
        .build();
  }

  @Test
  void bytesAreBilledOnceAndOnlyFromTheirCommit() {
    List<Long> atSteps = new ArrayList<>();
    store.onStep = _ -> atSteps.add(billedBytes());

    put("k", "data");
    putPart(s3, begin("k"), 1, new byte[10]);

    assertThat(atSteps).containsExactly(0L, 0L, 0L, 0L, 4L, 4L, 4L, 4L, 4L, 14L);
  }

  /** A node's rule is the model: only a write that grows the bucket past its quota is refused. */
  @Test
  void aWriteIsRefusedExactlyIfItWouldExceedTheQuota() {
    store.startCollector(HOUR);
    Random random = new Random(7);
    String id = begin("k");
    int[] sizes = new int[4];
    for (int step = 0; step < 120; step++) {
      int quota = step < 80 ? 100 : 40;
      client.updateBucket(bucket, BucketUpdate.of().quotaBytes(quota));
      int slot = random.nextInt(sizes.length);
      int size = random.nextInt(random.nextInt(8) == 0 ? 130 : 60);
      Runnable write =
          slot < 2
              ? () -> put("key " + slot, "x".repeat(size))
              : () -> putPart(s3, id, slot, new byte[size]);
      if (size > sizes[slot] && Arrays.stream(sizes).sum() - sizes[slot] + size > quota) {
        assertRefused(403, write::run);
      } else {
        write.run();
        sizes[slot] = size;
      }
      assertThat(billedBytes()).isEqualTo(Arrays.stream(sizes).sum());
    }
    s3.abortMultipartUpload(r -> r.bucket(bucket).key("k").uploadId(id));
    awaitOnlyLiveBlobs();
  }

  @Test
  void writesThatAreUnderWayCannotFillTheVolumePastAQuota() {
    int size = 66 << 20;
    client.updateBucket(bucket, BucketUpdate.of().quotaBytes(size));
    RequestBody body = RequestBody.fromBytes(new byte[size]);
    once(
        Step.SYNCED,
        () -> assertRefused(503, () -> s3.putObject(r -> r.bucket(bucket).key("second"), body)));

    s3.putObject(r -> r.bucket(bucket).key("k"), body);
    s3.putObject(r -> r.bucket(bucket).key("k"), body);

    assertThat(billedBytes()).isEqualTo(size);
  }

  @ParameterizedTest
  @CsvSource({"12, 200", "11, 403"})
  void aPutNeedNotStateItsLength(int quota, int status) {
    client.updateBucket(bucket, BucketUpdate.of().quotaBytes(quota));
    byte[] data = "piped output".getBytes(UTF_8);
    HttpRequest put =
        HttpRequest.newBuilder(presignedPut("k"))
            .PUT(HttpRequest.BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(data)))
            .build();
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      assertThat(http.sendAsync(put, HttpResponse.BodyHandlers.discarding()).join().statusCode())
          .isEqualTo(status);
    }

    assertThat(billedBytes()).isEqualTo(status == 200 ? data.length : 0);
    if (status == 200) {
      assertThat(get("k")).isEqualTo("piped output");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTenantCannotDeleteABucketWithAnOwnerOrAQuota(boolean hasOwner) {
    bucket += "-next";
    try (S3Client tenant = tenant()) {
      tenant.createBucket(r -> r.bucket(bucket));
      tenant.deleteBucket(r -> r.bucket(bucket));
      tenant.createBucket(r -> r.bucket(bucket));
      client.updateBucket(
          bucket, hasOwner ? BucketUpdate.of().owner("acme") : BucketUpdate.of().quotaBytes(9));
      once(Step.SYNCED, () -> assertRefused(403, () -> tenant.deleteBucket(r -> r.bucket(bucket))));

      put("k", "data");
    }
    delete("k");
    s3.deleteBucket(r -> r.bucket(bucket));
  }

  @Test
  void theBlobsThatATenantDropsAreFreed() {
    store.startCollector(HOUR);
    bucket += "-next";
    try (S3Client tenant = tenant()) {
      tenant.createBucket(r -> r.bucket(bucket));
      for (String key : List.of("kept", "kept", "gone")) {
        tenant.putObject(r -> r.bucket(bucket).key(key), RequestBody.fromString("data"));
      }
      tenant.deleteObject(r -> r.bucket(bucket).key("gone"));
    }

    awaitOnlyLiveBlobs();
    assertThat(get("kept")).isEqualTo("data");
  }

  @Test
  void aRefusedDeleteOfABucketEndsNoWrite() {
    String id = begin("k");
    once(Step.SYNCED, () -> assertRefused(409, () -> s3.deleteBucket(r -> r.bucket(bucket))));

    complete(id, putPart(s3, id, 1, "data".getBytes(UTF_8)));

    assertThat(get("k")).isEqualTo("data");
  }

  @Test
  void aPutIsNotConfirmedIfItsBucketWasMadeAgainMeanwhile() {
    once(
        Step.CHECKED,
        () -> {
          s3.deleteBucket(r -> r.bucket(bucket));
          client.createBucket(bucket);
        });

    assertThatExceptionOfType(S3Exception.class)
        .isThrownBy(() -> put("k", "data"))
        .extracting(S3Exception::statusCode)
        .isIn(400, 503, 504);
  }
}
