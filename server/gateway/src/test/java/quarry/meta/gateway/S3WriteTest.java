package quarry.meta.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.gateway.ScriptedNode.request;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ChecksumAlgorithm;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.DeletedObject;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;

class S3WriteTest extends S3Fixture {
  /** The input for which checksums publish their check values. */
  private static final String BODY = "123456789";

  private static final String MD5 = "25f9e794323b453885f5181f1b624d0b";

  @Test
  void putKeepsTheBodyMetadataAndConditions() {
    String etag =
        put(s3, r -> r.metadata(Map.of("Owner", "a  b")).storageClass("COLD").ifNoneMatch("*"))
            .eTag();
    assertThat(etag).isEqualTo('"' + MD5 + '"');
    put(s3, r -> r.ifMatch("\"e\""));
    String record = "key:'k' size:9 etag:'" + MD5 + "' body:'" + BODY + "'";
    record += " content_type:'text/plain; charset=UTF-8'";
    assertThat(node.requests)
        .containsExactly(
            request(
                "write {object_model:true bucket:'logs' put {if_absent:true record"
                    + " {storage_class:'COLD' "
                    + ("user_metadata {name:'owner' value:'a  b'} " + record + "}}}")),
            request(
                "write {object_model:true bucket:'logs' put {if_match:'e' record {"
                    + record
                    + "}}}"));
  }

  @ParameterizedTest
  @EnumSource(names = {"CRC32", "CRC32_C", "SHA1", "SHA256"})
  void everyFramingGivesTheSameBody(ChecksumAlgorithm algorithm) {
    put(s3, r -> r.checksumAlgorithm(algorithm));
    put(
        client(b -> b.serviceConfiguration(c -> c.chunkedEncodingEnabled(false))),
        r -> r.checksumAlgorithm(algorithm));
    put(
        client(b -> b.requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)),
        r -> {});
    assertThat(node.requests)
        .extracting(r -> r.getWrite().getPut().getRecord().getBody().toStringUtf8())
        .containsExactly(BODY, BODY, BODY);
  }

  @Test
  void checksumsAreChecked() {
    assertError(() -> put(s3, r -> r.checksumCRC64NVME("AAAAAAAAAAA=")), 400, "BadDigest");
    assertError(() -> put(s3, r -> r.contentMD5("AAAAAAAAAAAAAAAAAAAAAA==")), 400, "BadDigest");
    assertThat(node.requests).isEmpty();
    assertThat(put(s3, r -> r.checksumCRC64NVME("rosUhgp5mIg=")).checksumCRC64NVME())
        .isEqualTo("rosUhgp5mIg=");
    assertThat(node.requests).hasSize(1);
    assertThat(put(s3, r -> {}).checksumCRC32()).isEqualTo("y/Q5Jg==");
  }

  @ParameterizedTest
  @CsvSource({
    "=?UTF-8?B?w4RNw4Raw5XDkSBTMw==?=, ÄMÄZÕÑ S3",
    "=?iso-8859-1?q?caf=E9_$1?=, café $1",
    "a =?UTF-8?Q?b?=  =?UTF-8?Q?c?= d, a bc d",
    "x=?UTF-8?Q?b?=, x=?UTF-8?Q?b?=",
    "why=? because?=, why=? because?="
  })
  void encodedMetadataIsStoredAsItsText(String sent, String stored) {
    put(s3, r -> r.metadata(Map.of("a", sent)));
    assertThat(
            node.requests.getFirst().getWrite().getPut().getRecord().getUserMetadata(0).getValue())
        .isEqualTo(stored);
  }

  @Test
  void belowLevel4TheNullVersionIsTheObject() {
    node.predateVersions();
    ObjectIdentifier.Builder object = ObjectIdentifier.builder().key("k");
    assertError(() -> deleteAll(List.of(object.versionId("v").build())), 400, "InvalidArgument");
    assertError(
        () -> s3.deleteObject(r -> r.bucket(BUCKET).key("k").versionId("v")),
        400,
        "InvalidArgument");
    assertThat(deleteAll(List.of(object.versionId("null").build())).deleted())
        .containsExactly(DeletedObject.builder().key("k").versionId("null").build());
    assertThat(s3.deleteObject(r -> r.bucket(BUCKET).key("k").versionId("null")).versionId())
        .isEqualTo("null");
    assertThat(node.requests)
        .containsExactly(
            request("write {object_model:true bucket:'logs' batch {ops {delete {key:'k'}}}}"),
            request("write {object_model:true bucket:'logs' delete {key:'k'}}"));
  }

  @Test
  void aThousandKeysFullOfAmpersandsCanBeDeleted() {
    List<String> keys = IntStream.range(0, 1000).mapToObj(i -> i + "&".repeat(200)).toList();
    var objects = keys.stream().map(key -> ObjectIdentifier.builder().key(key).build()).toList();
    // Quietly, since the SDK reads the reply with the JDK's default limit on entities.
    s3.deleteObjects(r -> r.bucket(BUCKET).delete(d -> d.objects(objects).quiet(true)));
    assertThat(node.requests.getFirst().getWrite().getBatch().getOpsList())
        .extracting(op -> op.getDelete().getKey().toStringUtf8())
        .isEqualTo(keys);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Limits.INLINE_BODY_BYTES})
  void bodiesUpToTheLimitAreKept(int size) {
    s3.putObject(r -> r.bucket(BUCKET).key("k"), RequestBody.fromBytes(new byte[size]));
    assertThat(node.requests.getFirst().getWrite().getPut().getRecord().getBody().size())
        .isEqualTo(size);
  }

  @ParameterizedTest
  @ValueSource(ints = {Limits.INLINE_BODY_BYTES + 1, 300_000, 10_000_000})
  void largerBodiesAreRefused(int size) {
    assertError(
        () -> s3.putObject(r -> r.bucket(BUCKET).key("k"), RequestBody.fromBytes(new byte[size])),
        400,
        "EntityTooLarge");
    assertThat(node.requests).isEmpty();
  }

  @Test
  void bucketsAndSingleDeletesAreTranslated() {
    assertThat(s3.createBucket(r -> r.bucket(BUCKET)).location()).isEqualTo("/logs");
    s3.deleteObject(r -> r.bucket(BUCKET).key("k").ifMatch("\"e\""));
    s3.deleteBucket(r -> r.bucket(BUCKET));
    assertThat(node.requests)
        .containsExactly(
            request("write {object_model:true bucket:'logs' create_bucket {}}"),
            request("write {object_model:true bucket:'logs' delete {key:'k' if_match:'e'}}"),
            request("write {object_model:true bucket:'logs' delete_bucket {}}"));
  }

  @Test
  void aNewBucketsNameHasNoDotNextToAHyphen() throws IOException {
    for (String name : List.of("foo.-bar", "foo-.bar")) {
      String create =
          S3Signer.sign(SdkHttpMethod.PUT, "127.0.0.1/" + name, "", S3Signer.Framing.PLAIN);
      assertThat(ScriptedNode.raw(endpoint, create)).contains("<Code>InvalidBucketName</Code>");
    }
    assertThat(node.requests).isEmpty();
  }

  @Test
  void deleteObjectsIsOneBatchOfDistinctKeys() {
    DeleteObjectsResponse result =
        deleteAll(
            Stream.of(" a ", "<&\r\n", " a ")
                .map(k -> ObjectIdentifier.builder().key(k).build())
                .toList());
    assertThat(result.deleted()).extracting(DeletedObject::key).containsExactly(" a ", "<&\r\n");
    assertThat(node.requests)
        .containsExactly(
            request(
                "write {object_model:true bucket:'logs' batch {ops {delete {key:' a '}} ops {delete"
                    + " {key:'<&\\r"
                    + "\\n"
                    + "'}}}}"));
  }

  @Test
  void deleteObjectsPaysForItsOperationsAndItsReplyBeforeItIsSent() {
    AtomicLong charged = new AtomicLong();
    node.script(
        _ -> {
          charged.set(node.budget.usedBytes());
          return Replies.ok(1);
        });

    DeleteObjectsResponse result =
        deleteAll(
            IntStream.range(0, 1000)
                .mapToObj(i -> ObjectIdentifier.builder().key("&".repeat(20) + i).build())
                .toList());

    String length = result.sdkHttpResponse().firstMatchingHeader("Content-Length").orElseThrow();
    assertThat(result.deleted()).hasSize(1000);
    assertThat(node.replyBytes.getLast()).isGreaterThan(Long.parseLong(length));
    assertThat(charged.get()).isGreaterThan(500_000);
  }

  @Test
  void errorsHaveTheirS3Names() {
    node.refuse(ErrorCode.BUCKET_ALREADY_EXISTS);
    assertError(() -> s3.createBucket(r -> r.bucket(BUCKET)), 409, "BucketAlreadyOwnedByYou");
    node.refuse(ErrorCode.PRECONDITION_FAILED);
    assertError(() -> put(s3, r -> r.ifNoneMatch("*")), 412, "PreconditionFailed");
    node.refuse(ErrorCode.UNAVAILABLE);
    assertError(() -> put(s3, r -> {}), 503, "ServiceUnavailable");
  }

  @Test
  void whatIsNotSupportedChangesNothing() {
    List<ThrowingCallable> calls =
        List.of(
            () ->
                s3.uploadPartCopy(
                    r ->
                        r.sourceBucket(BUCKET)
                            .sourceKey("a")
                            .destinationBucket(BUCKET)
                            .destinationKey("k")
                            .uploadId("u")
                            .partNumber(1)),
            () -> s3.createMultipartUpload(r -> r.bucket(BUCKET).key("k")),
            () ->
                s3.uploadPart(
                    r -> r.bucket(BUCKET).key("k").uploadId("u").partNumber(1),
                    RequestBody.empty()),
            () -> s3.abortMultipartUpload(r -> r.bucket(BUCKET).key("k").uploadId("u")),
            () -> s3.deleteObjectTagging(r -> r.bucket(BUCKET).key("k")),
            () -> s3.deleteBucketPolicy(r -> r.bucket(BUCKET)),
            () ->
                s3.createBucket(
                    r ->
                        r.bucket(BUCKET)
                            .createBucketConfiguration(c -> c.location(l -> l.name("zone")))),
            () -> s3.getObjectAcl(r -> r.bucket(BUCKET).key("k")),
            () -> put(s3, r -> r.tagging("a=b")),
            () -> put(s3, r -> r.acl("public-read")),
            () -> put(s3, r -> r.serverSideEncryption("AES256")),
            () -> put(s3, r -> r.contentEncoding("gzip")),
            () -> put(s3, r -> r.ifNoneMatch("\"e\"")),
            () -> deleteAll(List.of(ObjectIdentifier.builder().key("k").eTag("e").build())));
    calls.forEach(call -> assertError(call, 501, "NotImplemented"));
    assertThat(node.requests).isEmpty();
  }

  private DeleteObjectsResponse deleteAll(List<ObjectIdentifier> objects) {
    return s3.deleteObjects(r -> r.bucket(BUCKET).delete(d -> d.objects(objects)));
  }

  private static PutObjectResponse put(S3Client s3, Consumer<PutObjectRequest.Builder> changes) {
    return s3.putObject(
        r -> changes.accept(r.bucket(BUCKET).key("k")), RequestBody.fromString(BODY));
  }
}
