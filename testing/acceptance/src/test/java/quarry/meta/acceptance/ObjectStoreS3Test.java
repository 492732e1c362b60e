package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import example.store.AccessKeys;
import example.store.ObjectStore.Step;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.codec.digest.DigestUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.CopyOp;
import quarry.meta.client.PutOp;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.MetadataDirective;
import software.amazon.awssdk.services.s3.model.MultipartUpload;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The store of examples/object-store, as the Java SDK sees it. */
@Tag("slow")
class ObjectStoreS3Test extends ExampleStoreFixture {
  private static final int PART_BYTES = 5 << 20;

  private static byte[] random(int seed, int size) {
    byte[] data = new byte[size];
    new Random(seed).nextBytes(data);
    return data;
  }

  private byte[] range(String key, String range) {
    return s3.getObjectAsBytes(r -> r.bucket(bucket).key(key).range(range)).asByteArray();
  }

  @ParameterizedTest
  @ValueSource(strings = {"signed chunks and a trailer", "signed chunks", "plain"})
  void aBodyComesBackInEveryFraming(String framing) {
    try (S3Client writer =
        ExampleStore.s3(store.endpoint)
            .requestChecksumCalculation(
                framing.equals("signed chunks")
                    ? RequestChecksumCalculation.WHEN_REQUIRED
                    : RequestChecksumCalculation.WHEN_SUPPORTED)
            .serviceConfiguration(c -> c.chunkedEncodingEnabled(!framing.equals("plain")))
            .build()) {
      for (int size : List.of(0, 1, 128 << 10, 3_000_001)) {
        byte[] data = random(size, size);
        String key = "a//../b +%é/" + size;
        String etag =
            writer.putObject(r -> r.bucket(bucket).key(key), RequestBody.fromBytes(data)).eTag();

        assertThat(etag).isEqualTo('"' + DigestUtils.md5Hex(data) + '"');
        assertThat(s3.getObjectAsBytes(r -> r.bucket(bucket).key(key)).asByteArray())
            .isEqualTo(data);
        assertThat(s3.headObject(r -> r.bucket(bucket).key(key)).contentEncoding()).isNull();
      }
    }
  }

  @Test
  void theStoreNamesItsClusterToTheConnectorsSignedQuestion() {
    assertThatExceptionOfType(S3Exception.class)
        .isThrownBy(
            () ->
                s3.headBucket(
                    r ->
                        r.bucket(bucket)
                            .overrideConfiguration(
                                c -> c.putHeader("x-quarry-which-cluster", "1"))))
        .extracting(
            e -> e.awsErrorDetails().sdkHttpResponse().firstMatchingHeader("x-quarry-cluster"))
        .isEqualTo(Optional.of(client.clusterId()));
  }

  @Test
  void aBodyThatFailsItsChecksumOrEndsEarlyChangesNothing() throws IOException {
    put("k", "old");
    store.startCollector(HOUR);

    assertRefused(
        400,
        () ->
            s3.putObject(
                r -> r.bucket(bucket).key("k").checksumCRC32("AAAAAA=="),
                RequestBody.fromString("new")));
    CompletableFuture<Boolean> recorded = new CompletableFuture<>();
    store.onStep = step -> recorded.complete(true);
    try (Socket _ = sendPut("k", 100, "short")) {
      recorded.join();
    }

    awaitOnlyLiveBlobs();
    assertThat(get("k")).isEqualTo("old");
  }

  @Test
  void conditionsAreDecidedByTheRecord() {
    put("k", "0123456789");
    String etag = s3.headObject(r -> r.bucket(bucket).key("k")).eTag();
    RequestBody body = RequestBody.fromString("new");

    assertRefused(304, () -> s3.getObject(r -> r.bucket(bucket).key("k").ifNoneMatch(etag)));
    assertRefused(412, () -> s3.getObject(r -> r.bucket(bucket).key("k").ifMatch("\"other\"")));
    assertRefused(412, () -> s3.putObject(r -> r.bucket(bucket).key("k").ifNoneMatch("*"), body));
    assertRefused(
        412, () -> s3.putObject(r -> r.bucket(bucket).key("k").ifMatch("\"other\""), body));
    assertRefused(404, () -> s3.putObject(r -> r.bucket(bucket).key("none").ifMatch(etag), body));
    assertRefused(416, () -> range("k", "bytes=10-"));
    assertThat(range("k", "bytes=-3")).asString(UTF_8).isEqualTo("789");
    String id = begin("k");
    CompletedPart part = putPart(s3, id, 1, new byte[1]);
    assertRefused(
        412,
        () ->
            s3.completeMultipartUpload(
                r ->
                    r.bucket(bucket)
                        .key("k")
                        .uploadId(id)
                        .multipartUpload(u -> u.parts(part))
                        .ifNoneMatch("*")));
    s3.abortMultipartUpload(r -> r.bucket(bucket).key("k").uploadId(id));
    s3.putObject(r -> r.bucket(bucket).key("k").ifMatch(etag), body);

    assertThat(get("k")).isEqualTo("new");
    store.startCollector(HOUR);
    awaitOnlyLiveBlobs();
  }

  @Test
  void aMultipartObjectIsReadByAnyRange() {
    store.startCollector(HOUR);
    byte[] data = random(1, 2 * PART_BYTES + 7);
    s3.putObject(r -> r.bucket(bucket).key("source"), RequestBody.fromBytes(data));
    String id = begin("k");
    putPart(s3, id, 1, new byte[3]);
    CompletedPart unused = putPart(s3, id, 2, new byte[3]);
    CompletedPart first = putPart(s3, id, 1, Arrays.copyOf(data, PART_BYTES));
    String copied =
        s3.uploadPartCopy(
                r ->
                    r.sourceBucket(bucket)
                        .sourceKey("source")
                        .copySourceRange("bytes=" + PART_BYTES + "-" + (2 * PART_BYTES - 1))
                        .destinationBucket(bucket)
                        .destinationKey("k")
                        .uploadId(id)
                        .partNumber(5))
            .copyPartResult()
            .eTag();
    CompletedPart second = CompletedPart.builder().partNumber(5).eTag(copied).build();
    CompletedPart last = putPart(s3, id, 9, Arrays.copyOfRange(data, 2 * PART_BYTES, data.length));

    assertRefused(400, () -> complete(id, second, first));
    assertRefused(400, () -> complete(id, first, unused, last));
    assertRefused(400, () -> complete(id, first.toBuilder().eTag(copied).build()));
    String etag = complete(id, first, second, last);

    assertThat(etag).endsWith("-3\"").isEqualTo(complete(id, first, second, last));
    Random random = new Random(2);
    for (int i = 0; i < 20; i++) {
      int from = i < 3 ? i * PART_BYTES : random.nextInt(data.length);
      int to = i % 2 == 0 ? data.length : random.nextInt(from + 1, data.length + 1);
      assertThat(range("k", "bytes=" + from + "-" + (to - 1)))
          .isEqualTo(Arrays.copyOfRange(data, from, to));
    }
    assertThat(s3.getObjectAsBytes(r -> r.bucket(bucket).key("k").partNumber(3)).asByteArray())
        .isEqualTo(Arrays.copyOfRange(data, 2 * PART_BYTES, data.length));
    awaitOnlyLiveBlobs();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCompletionChecksItsPartsChecksums(boolean restarts) throws IOException {
    String id = begin("k");
    String etag =
        s3.uploadPart(
                r ->
                    r.bucket(bucket)
                        .key("k")
                        .uploadId(id)
                        .partNumber(1)
                        .checksumAlgorithm(ChecksumAlgorithm.SHA256),
                RequestBody.fromString("sent"))
            .eTag();
    if (restarts) {
      stopStore();
      AccessKeys keys = AccessKeys.of(ProxySite.ACCESS_KEY, ProxySite.SECRET);
      store = new ExampleStore(client, store.folder, keys, 0);
      s3 = ExampleStore.s3(store.endpoint).build();
    }
    CompletedPart.Builder part = CompletedPart.builder().partNumber(1).eTag(etag);
    Base64.Encoder base64 = Base64.getEncoder();

    part.checksumSHA256(base64.encodeToString(DigestUtils.sha256("meant")));
    assertRefused(400, () -> complete(id, part.build()));
    part.checksumSHA256(base64.encodeToString(DigestUtils.sha256("sent")))
        .checksumCRC32("AAAAAA==");
    assertRefused(400, () -> complete(id, part.build()));
    complete(id, part.checksumCRC32(null).build());

    assertThat(get("k")).isEqualTo("sent");
  }

  @Test
  void aPartThatIsResentAndFailsLeavesTheEarlierOne() {
    store.startCollector(HOUR);
    String id = begin("k");
    CompletedPart part = putPart(s3, id, 1, "kept".getBytes(UTF_8));
    for (Step failing : List.of(Step.RECORDED, Step.SYNCED, Step.CHECKED)) {
      once(failing, ExampleStoreFixture::fail);
      assertRefused(500, () -> putPart(s3, id, 1, "lost".getBytes(UTF_8)));
    }
    store.awaitCollector();
    complete(id, part);

    assertThat(get("k")).isEqualTo("kept");
    awaitOnlyLiveBlobs();
  }

  @Test
  void callersSeeOnlyTheirOwnUploads() {
    String id = begin("z");
    List<String> listed = new ArrayList<>();
    once(
        Step.SYNCED,
        () ->
            s3.listMultipartUploads(r -> r.bucket(bucket).maxUploads(1)).uploads().stream()
                .map(MultipartUpload::uploadId)
                .forEach(listed::add));

    put("a", "data");

    assertThat(listed).containsExactly(id);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-next"})
  void aCopyKeepsOrReplacesTheHeadersAndOutlivesItsSource(String suffix) {
    store.startCollector(HOUR);
    String target = bucket + suffix;
    s3.createBucket(r -> r.bucket(bucket + "-next"));
    s3.putObject(
        r ->
            r.bucket(bucket)
                .key("k")
                .contentType("text/csv")
                .contentEncoding("gzip")
                .cacheControl("no-store")
                .metadata(Map.of("a", "b")),
        RequestBody.fromString("data"));
    s3.copyObject(
        r ->
            r.sourceBucket(bucket).sourceKey("k").destinationBucket(target).destinationKey("same"));
    s3.copyObject(
        r ->
            r.sourceBucket(bucket)
                .sourceKey("k")
                .destinationBucket(target)
                .destinationKey("new")
                .metadataDirective(MetadataDirective.REPLACE)
                .contentLanguage("fr"));
    assertRefused(
        412,
        () ->
            s3.copyObject(
                r ->
                    r.sourceBucket(bucket)
                        .sourceKey("k")
                        .copySourceIfMatch("other")
                        .destinationBucket(target)
                        .destinationKey("no")));
    delete("k");
    awaitOnlyLiveBlobs();

    HeadObjectResponse same = s3.headObject(r -> r.bucket(target).key("same"));
    assertThat(
            List.of(
                same.contentType(), same.contentEncoding(), same.cacheControl(), same.metadata()))
        .containsExactly("text/csv", "gzip", "no-store", Map.of("a", "b"));
    HeadObjectResponse replaced = s3.headObject(r -> r.bucket(target).key("new"));
    assertThat(replaced.contentLanguage()).isEqualTo("fr");
    assertThat(replaced.cacheControl()).isNull();
    for (String key : List.of("same", "new")) {
      assertThat(s3.getObjectAsBytes(r -> r.bucket(target).key(key)).asUtf8String())
          .isEqualTo("data");
    }
    assertThat(client.stat(target, "new").object().orElseThrow().userMetadata())
        .containsEntry(":headers", "whole");
  }

  @Test
  void aNewBucketIsCompleteAndIsListedInPages() {
    List<String> keys = List.of("a-b", "a/x", "b");
    keys.forEach(key -> put(key, ""));

    assertThat(client.requiringCompleteBuckets().stat(bucket, "b").object()).isPresent();
    assertThat(s3.listObjectsV2Paginator(r -> r.bucket(bucket).maxKeys(1)).contents())
        .map(S3Object::key)
        .isEqualTo(keys);
  }

  @Test
  void keysHaveOnlyTheirRights() {
    put("k", "data");
    RequestBody body = RequestBody.fromString("new");
    try (S3Client reader =
            ExampleStore.s3(store.endpoint)
                .credentialsProvider(ExampleStore.keys("reader"))
                .build();
        S3Client neighbour =
            ExampleStore.s3(store.endpoint)
                .credentialsProvider(ExampleStore.keys("neighbour"))
                .build()) {
      String own = bucket + "-next";
      neighbour.createBucket(r -> r.bucket(own));

      assertThat(reader.getObjectAsBytes(r -> r.bucket(bucket).key("k")).asUtf8String())
          .isEqualTo("data");
      assertRefused(403, () -> reader.putObject(r -> r.bucket(bucket).key("k"), body));
      assertRefused(403, () -> reader.deleteObject(r -> r.bucket(bucket).key("k")));
      assertRefused(403, () -> neighbour.getObject(r -> r.bucket(bucket).key("k")));
      assertRefused(403, () -> neighbour.putObject(r -> r.bucket(bucket).key("k"), body));
      assertRefused(
          403,
          () ->
              neighbour.copyObject(
                  r ->
                      r.sourceBucket(bucket)
                          .sourceKey("k")
                          .destinationBucket(own)
                          .destinationKey("k")));
      assertRefused(403, neighbour::listBuckets);
    }
  }

  @Test
  void aRecordThatNamesAnotherBucketsBlobNeitherServesNorFreesIt() throws IOException {
    store.startCollector(HOUR);
    put("k", "data");
    String own = bucket + "-next";
    s3.createBucket(r -> r.bucket(own));
    String location = ExampleStore.blobs(store.folder, bucket).getFirst();
    client.copy(own, CopyOp.of("k", "copied").from(bucket));
    client.put(own, PutOp.of("named", 4, "e").location(location.getBytes(UTF_8)));
    List<String> disguises =
        List.of("../" + location, own + "/../" + location, location.substring(bucket.length() + 1));
    for (String disguise : disguises) {
      client.forImport().put(own, PutOp.of(disguise, 4, "e").location(disguise.getBytes(UTF_8)));
    }

    for (S3Object object : s3.listObjectsV2(r -> r.bucket(own)).contents()) {
      assertRefused(403, () -> s3.getObject(r -> r.bucket(own).key(object.key())));
      s3.deleteObject(r -> r.bucket(own).key(object.key()));
    }
    store.awaitCollector();

    assertThat(get("k")).isEqualTo("data");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRetryWhoseFirstAnswerWasLostUndoesNoLaterWrite(boolean isReplaced) {
    store.startCollector(HOUR);
    once(
        Step.COMMITTED,
        () -> {
          if (isReplaced) {
            put("k", "later");
          }
          fail();
        });
    try (S3Client retrying = retrying()) {
      Runnable put =
          () -> retrying.putObject(r -> r.bucket(bucket).key("k"), RequestBody.fromString("first"));
      if (isReplaced) {
        assertRefused(504, put::run);
      } else {
        put.run();
      }
    }

    assertThat(get("k")).isEqualTo(isReplaced ? "later" : "first");
    awaitOnlyLiveBlobs();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norDoesTheRetryOfAPart(boolean isReplaced) {
    store.startCollector(HOUR);
    String id = begin("k");
    List<CompletedPart> parts = new ArrayList<>();
    once(
        Step.COMMITTED,
        () -> {
          if (isReplaced) {
            parts.add(putPart(s3, id, 1, "later".getBytes(UTF_8)));
          }
          fail();
        });
    try (S3Client retrying = retrying()) {
      Runnable put = () -> parts.add(putPart(retrying, id, 1, "first".getBytes(UTF_8)));
      if (isReplaced) {
        assertRefused(504, put::run);
      } else {
        put.run();
      }
    }
    complete(id, parts.getFirst());

    assertThat(get("k")).isEqualTo(isReplaced ? "later" : "first");
    awaitOnlyLiveBlobs();
  }

  @Test
  void aRetryDoesNotWinAConditionThatItsFirstAttemptLeftTrue() {
    put("k", "old");
    once(Step.COMMITTED, () -> fail());
    try (S3Client retrying = retrying()) {
      assertRefused(
          504,
          () ->
              retrying.putObject(
                  r -> r.bucket(bucket).key("k").ifMatch("*"), RequestBody.fromString("first")));
    }
    assertThat(get("k")).isEqualTo("first");
  }

  /** As behind a proxy, the store cannot see that the first attempt's caller has given up. */
  @Test
  void aFirstAttemptThatIsOvertakenByItsRetryUndoesNoLaterWrite() {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      once(
          Step.CHECKED,
          () -> {
            assertThat(attempt(http, 2)).isEqualTo(200);
            put("k", "later");
          });

      assertThat(attempt(http, 1)).isEqualTo(504);
    }
    assertThat(get("k")).isEqualTo("later");
  }

  /**
   * A forked worker draws its parent's id, so this may be a new put that a stale delete must miss.
   */
  @Test
  void anEqualPutUnderAKnownIdGetsANewVersion() {
    store.startCollector(HOUR);
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      assertThat(attempt(http, 1)).isEqualTo(200);
      long first = client.stat(bucket, "k").object().orElseThrow().version();

      assertThat(attempt(http, 1)).isEqualTo(200);

      assertThat(client.stat(bucket, "k").object().orElseThrow().version()).isGreaterThan(first);
    }
    awaitOnlyLiveBlobs();
    assertThat(get("k")).isEqualTo("first");
  }

  @ParameterizedTest
  @CsvSource({
    "Suspended, Enabled, 504",
    "Enabled, Enabled, 504",
    "Enabled, Suspended, 504",
    "Suspended, Suspended, 200"
  })
  void anEqualPutUnderAKnownIdAddsNoSecondVersion(String atFirst, String atRetry, int status) {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      s3.putBucketVersioning(r -> r.bucket(bucket).versioningConfiguration(c -> c.status(atFirst)));
      assertThat(attempt(http, 1)).isEqualTo(200);
      s3.putBucketVersioning(r -> r.bucket(bucket).versioningConfiguration(c -> c.status(atRetry)));

      assertThat(attempt(http, 2)).isEqualTo(status);
    }
    assertThat(s3.listObjectVersions(r -> r.bucket(bucket)).versions()).hasSize(1);
    assertThat(get("k")).isEqualTo("first");
  }

  @Test
  void aWriteWhoseCallerHasGoneIsNotCommitted() throws IOException {
    store.startCollector(HOUR);
    CompletableFuture<Boolean> arrived = new CompletableFuture<>();
    CompletableFuture<Boolean> replaced = new CompletableFuture<>();
    once(
        Step.CHECKED,
        () -> {
          arrived.complete(true);
          replaced.join();
        });
    try (Socket _ = sendPut("k", 5, "first")) {
      arrived.join();
    }
    put("k", "later");
    replaced.complete(true);

    awaitOnlyLiveBlobs();
    assertThat(get("k")).isEqualTo("later");
  }

  private int attempt(HttpClient http, int number) {
    HttpRequest request =
        HttpRequest.newBuilder(presignedPut("k"))
            .header("amz-sdk-invocation-id", bucket)
            .header("amz-sdk-request", "attempt=" + number)
            .PUT(HttpRequest.BodyPublishers.ofString("first"))
            .build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.discarding()).join().statusCode();
  }
}
