package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import quarry.meta.client.BucketUpdate;
import quarry.meta.client.Op;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpResponse;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.CopyObjectResponse;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The AWS SDK for Java against a listener. */
@ExtendWith(SharedCluster.Extension.class)
class AwsSdkTest {
  private final QuarryClient client;
  private final String bucket;
  private final S3ClientBuilder builder;
  private final S3Client s3;

  AwsSdkTest(SharedCluster cluster) {
    client = cluster.client();
    bucket = cluster.newBucket();
    builder = S3Clients.toFirstListener(cluster.describe());
    s3 = builder.build();
  }

  @AfterEach
  void close() {
    s3.close();
  }

  @Test
  void awkwardKeysAreNeverAltered() {
    List<String> keys = List.of("a b+c%20", "d/../e", "f//g", "h\u0001<&>", "Ａ", "😀");
    for (String key : keys) {
      s3.putObject(r -> r.bucket(bucket).key(key), RequestBody.fromString(key));
      assertThat(client.stat(bucket, key).object()).as(key).isPresent();
      assertThat(s3.getObjectAsBytes(r -> r.bucket(bucket).key(key)).asUtf8String()).isEqualTo(key);
    }

    assertThat(
            s3.listObjectsV2Paginator(
                    r -> r.bucket(bucket).maxKeys(2).encodingType(EncodingType.URL))
                .contents())
        .extracting(S3Object::key)
        .containsExactlyElementsOf(keys);
  }

  @Test
  void aPutPastAQuotaIsRefusedAndOneThatShrinksPasses() {
    s3.putObject(r -> r.bucket(bucket).key("a"), RequestBody.fromString("12345"));
    client.updateBucket(bucket, BucketUpdate.of().quotaBytes(3));

    assertThatThrownBy(
            () -> s3.putObject(r -> r.bucket(bucket).key("b"), RequestBody.fromString("1")))
        .isInstanceOfSatisfying(
            S3Exception.class,
            e ->
                assertThat(e.statusCode() + " " + e.awsErrorDetails().errorCode())
                    .isEqualTo("403 QuotaExceeded"));
    s3.putObject(r -> r.bucket(bucket).key("a"), RequestBody.fromString("1234"));

    assertThat(s3.listObjectsV2(r -> r.bucket(bucket)).contents())
        .extracting(S3Object::size)
        .containsExactly(4L);
  }

  @Test
  void writersThatNeedOnlyTheKeyToExistDoNotRace() {
    assertThatThrownBy(
            () -> s3.putObject(r -> r.bucket(bucket).key("k").ifMatch("*"), RequestBody.empty()))
        .isInstanceOf(NoSuchKeyException.class);
    client.put(bucket, PutOp.of("k", 1, "e"));

    try (ExecutorService writers = Executors.newFixedThreadPool(16)) {
      IntStream.range(0, 160)
          .mapToObj(
              i ->
                  CompletableFuture.runAsync(
                      () ->
                          s3.putObject(
                              r -> r.bucket(bucket).key("k").ifMatch("*"),
                              RequestBody.fromString("v" + i)),
                      writers))
          .toList()
          .forEach(CompletableFuture::join);
    }

    assertThat(s3.getObjectAsBytes(r -> r.bucket(bucket).key("k")).asUtf8String()).startsWith("v");
  }

  @Test
  void listsPastOnePageInBothVersions() {
    List<Op> puts =
        IntStream.range(0, 1000).<Op>mapToObj(i -> PutOp.of("k%04d".formatted(i), i, "e")).toList();
    client.batch(bucket, puts);
    client.put(bucket, PutOp.of("last", 1, "e"));

    assertThat(s3.listObjectsV2Paginator(r -> r.bucket(bucket).maxKeys(5000)).contents())
        .hasSize(1001);
    assertThat(s3.listObjects(r -> r.bucket(bucket)).isTruncated()).isTrue();
    assertThat(s3.listObjects(r -> r.bucket(bucket).marker("k0999")).contents())
        .extracting(S3Object::key)
        .containsExactly("last");
  }

  @Test
  void refusesWhatItCannotKeepOrGive() {
    client.put(bucket, PutOp.of("in-quarry", 1 << 30, "e"));

    assertThat(s3.headObject(r -> r.bucket(bucket).key("in-quarry")).contentLength())
        .isEqualTo(1 << 30);
    assertRefused(403, () -> s3.getObjectAsBytes(r -> r.bucket(bucket).key("in-quarry")));
    assertRefused(
        400,
        () ->
            s3.putObject(r -> r.bucket(bucket).key("big"), RequestBody.fromBytes(new byte[4097])));
    assertRefused(
        412,
        () ->
            s3.putObject(
                r -> r.bucket(bucket).key("in-quarry").ifNoneMatch("*"), RequestBody.empty()));
    assertRefused(404, () -> s3.headObject(r -> r.bucket(bucket).key("big")));
    assertRefused(409, () -> s3.deleteBucket(r -> r.bucket(bucket)));
  }

  @Test
  void aConditionalPutWhoseFirstAnswerIsLostIsCalledUnknownAndNotRefused() {
    AtomicInteger attempts = new AtomicInteger();
    ExecutionInterceptor timingOut =
        new ExecutionInterceptor() {
          @Override
          public SdkHttpResponse modifyHttpResponse(
              Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
            return attempts.incrementAndGet() == 1
                ? context.httpResponse().toBuilder().statusCode(504).build()
                : context.httpResponse();
          }
        };
    builder.overrideConfiguration(c -> c.addExecutionInterceptor(timingOut));

    try (S3Client retrying = builder.build()) {
      Throwable failure =
          catchThrowable(
              () ->
                  retrying.putObject(
                      r -> r.bucket(bucket).key("k").ifNoneMatch("*"), RequestBody.empty()));

      assertThat(attempts.get()).isGreaterThan(1);
      assertThat(client.stat(bucket, "k").object()).isPresent();
      assertThat(failure)
          .isInstanceOfSatisfying(
              S3Exception.class,
              e -> assertThat(e.awsErrorDetails().errorCode()).isEqualTo("OutcomeUnknown"));
    }
  }

  private static void assertRefused(int status, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(status));
  }

  @Test
  void aCopyThatSetsTheAclOrTheTagsIsRefusedIfAttributesMayHoldOthers() {
    client.put(bucket, PutOp.of("plain", 0, "e"));
    client.put(bucket, PutOp.of("described", 0, "e").attributes(ByteString.copyFromUtf8("public")));
    CopyObjectRequest copy =
        CopyObjectRequest.builder()
            .sourceBucket(bucket)
            .sourceKey("described")
            .destinationBucket(bucket)
            .destinationKey("to")
            .build();

    for (CopyObjectRequest replacing :
        List.of(copy.copy(r -> r.acl("private")), copy.copy(r -> r.taggingDirective("REPLACE")))) {
      assertThatThrownBy(() -> s3.copyObject(replacing)).hasMessageContaining("has attributes");
      assertThat(client.stat(bucket, "to").object()).isEmpty();
      s3.copyObject(replacing.copy(r -> r.sourceKey("plain").destinationKey("other")));
    }
    s3.copyObject(copy);
    assertThat(client.stat(bucket, "to").object()).isPresent();
  }

  @Test
  void anInlineObjectIsCopiedUnderConditionsOnBothEnds() {
    String key = "a b+?é";
    String etag =
        s3.putObject(
                r -> r.bucket(bucket).key(key).metadata(Map.of("m", "1")),
                RequestBody.fromString("v"))
            .eTag();
    client.put(bucket, PutOp.of("in-quarry", 5, "e").location(new byte[] {1}));
    Function<Consumer<CopyObjectRequest.Builder>, CopyObjectResponse> copy =
        more ->
            s3.copyObject(
                r ->
                    more.accept(
                        r.sourceBucket(bucket)
                            .sourceKey(key)
                            .destinationBucket(bucket)
                            .destinationKey("b")));

    assertThat(
            copy.apply(r -> r.copySourceIfMatch(etag).ifNoneMatch("*")).copyObjectResult().eTag())
        .isEqualTo(etag);
    assertThat(s3.headObject(r -> r.bucket(bucket).key("b")).metadata()).containsOnlyKeys("m");
    // AWS's CLI asks that tags and annotations be left out, and no object has any.
    Consumer<CopyObjectRequest.Builder> bare =
        r ->
            r.taggingDirective("REPLACE")
                .overrideConfiguration(
                    c -> c.putHeader("x-amz-object-annotation-directive", "EXCLUDE"));
    assertThat(copy.apply(bare).copyObjectResult().eTag()).isEqualTo(etag);
    Map<Consumer<CopyObjectRequest.Builder>, Integer> refused =
        Map.of(
            r -> r.ifNoneMatch("*"), 412,
            r -> r.ifMatch("other"), 412,
            r -> r.copySourceIfMatch("other"), 412,
            r -> r.copySourceIfNoneMatch(etag), 412,
            r -> r.copySourceIfUnmodifiedSince(Instant.EPOCH), 412,
            r -> r.sourceKey("missing"), 404,
            r -> r.sourceKey("in-quarry"), 403,
            r -> r.sourceKey("b"), 400,
            r -> r.sourceVersionId("7"), 404,
            r -> r.sourceVersionId("v"), 400);
    refused.forEach(
        (more, status) ->
            assertThatThrownBy(() -> copy.apply(more))
                .isInstanceOfSatisfying(
                    S3Exception.class, e -> assertThat(e.statusCode()).isEqualTo(status)));
    assertThat(
            copy.apply(
                    r ->
                        r.sourceKey("b")
                            .ifMatch(etag)
                            .metadataDirective("REPLACE")
                            .metadata(Map.of("n", "2")))
                .copyObjectResult()
                .eTag())
        .isEqualTo(etag);

    var found = s3.getObjectAsBytes(r -> r.bucket(bucket).key("b"));
    assertThat(found.asUtf8String()).isEqualTo("v");
    assertThat(found.response().metadata()).containsOnlyKeys("n");
    assertThat(client.describeBucket(bucket).value().usesObjectModel()).isFalse();
  }
}
