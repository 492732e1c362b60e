package quarry.meta.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Request;
import software.amazon.awssdk.core.SdkField;
import software.amazon.awssdk.core.SdkPojo;
import software.amazon.awssdk.core.protocol.MarshallLocation;
import software.amazon.awssdk.core.protocol.MarshallingType;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CreateBucketRequest;
import software.amazon.awssdk.services.s3.model.DeleteBucketRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.GetBucketLocationRequest;
import software.amazon.awssdk.services.s3.model.GetBucketVersioningRequest;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadBucketRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.ListBucketsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Response;

/**
 * Sets each header and parameter in the SDK's model of each operation, one at a time. It must be
 * refused, or change what the node is asked or what the caller is told. A newer SDK's members are
 * tried without any change here.
 */
class S3ModelTest extends S3Fixture {
  private static final Instant MODIFIED = Instant.parse("2025-03-01T09:08:07Z");

  /** Values for the members that would take "x" for nonsense, or that the SDK itself checks. */
  private static final Map<String, Object> SAMPLES =
      Map.of(
          "Range", "bytes=1-2",
          "IfNoneMatch", "*",
          "IfModifiedSince", MODIFIED,
          "ChecksumAlgorithm", "SHA256");

  /** With the true length, the request is the same. No retention exists to be bypassed. */
  private static final Set<String> WITHOUT_EFFECT =
      Set.of("ContentLength", "BypassGovernanceRetention");

  private final List<String> ignored = new ArrayList<>();
  private int tried;

  @Test
  void noMemberOfAnyOperationIsIgnored() {
    String record = "key:'k' size:5 body:'abcde' modified_ms:" + MODIFIED.toEpochMilli();
    node.script(
        request ->
            switch (request.getOperationCase()) {
              case STAT -> Replies.ok(1, ScriptedNode.proto(ObjectRecord.class, record));
              case LIST_OBJECTS ->
                  Replies.ok(1, ScriptedNode.proto(ObjectPage.class, "objects {" + record + "}"));
              default -> Replies.ok(1);
            });
    tryEach(ListBucketsRequest::builder, b -> s3.listBuckets(b.build()));
    tryEach(CreateBucketRequest::builder, b -> s3.createBucket(b.build()));
    tryEach(DeleteBucketRequest::builder, b -> s3.deleteBucket(b.build()));
    tryEach(HeadBucketRequest::builder, b -> s3.headBucket(b.build()));
    tryEach(GetBucketLocationRequest::builder, b -> s3.getBucketLocation(b.build()));
    tryEach(GetBucketVersioningRequest::builder, b -> s3.getBucketVersioning(b.build()));
    tryEach(ListObjectsRequest::builder, b -> s3.listObjects(b.build()));
    tryEach(ListObjectsV2Request::builder, b -> s3.listObjectsV2(b.build()));
    tryEach(ListObjectVersionsRequest::builder, b -> s3.listObjectVersions(b.build()));
    tryEach(HeadObjectRequest::builder, b -> s3.headObject(b.build()));
    tryEach(GetObjectRequest::builder, b -> s3.getObjectAsBytes(b.build()).response());
    tryEach(PutObjectRequest::builder, b -> s3.putObject(b.build(), RequestBody.fromString("b")));
    tryEach(DeleteObjectRequest::builder, b -> s3.deleteObject(b.build()));
    ObjectIdentifier object = ObjectIdentifier.builder().key("k").build();
    tryEach(
        DeleteObjectsRequest::builder,
        b -> s3.deleteObjects(b.delete(d -> d.objects(object)).build()));

    // DeleteObjects checks whichever checksum it gets, and its reply has no place to name it.
    assertThat(ignored).containsExactly("DeleteObjectsRequest.ChecksumAlgorithm");
    assertThat(tried).isGreaterThan(130);
  }

  private <B extends SdkPojo> void tryEach(Supplier<B> builders, Function<B, S3Response> call) {
    List<Object> plain = outcome(builders.get(), builder -> {}, call);
    assertThat(plain).hasSize(2);
    for (SdkField<?> field : builders.get().sdkFields()) {
      boolean inHead =
          field.location() == MarshallLocation.HEADER
              || field.location() == MarshallLocation.QUERY_PARAM;
      if (inHead && !WITHOUT_EFFECT.contains(field.memberName())) {
        tried++;
        B request = builders.get();
        if (outcome(request, builder -> field.set(builder, sample(field)), call).equals(plain)) {
          ignored.add(
              request.getClass().getEnclosingClass().getSimpleName() + "." + field.memberName());
        }
      }
    }
  }

  /** Returns the status of a refusal, or else what the node was asked and the caller was told. */
  private <B extends SdkPojo> List<Object> outcome(
      B builder, Consumer<B> change, Function<B, S3Response> call) {
    Map.of("Bucket", BUCKET, "Key", "k")
        .forEach(
            (name, value) ->
                builder.sdkFields().stream()
                    .filter(field -> field.memberName().equals(name))
                    .forEach(field -> field.set(builder, value)));
    change.accept(builder);
    node.requests.clear();
    try {
      S3Response response = call.apply(builder);
      Map<String, Object> told = new TreeMap<>();
      response.sdkFields().forEach(f -> told.put(f.memberName(), f.getValueOrDefault(response)));
      return List.of(List.copyOf(node.requests), told);
    } catch (S3Exception e) {
      assertThat(e.statusCode()).isNotEqualTo(500);
      assertThat(node.requests).noneMatch(Request::hasWrite);
      return List.of(e.statusCode());
    }
  }

  private static Object sample(SdkField<?> field) {
    Map<MarshallingType<?>, Object> byType =
        Map.of(
            MarshallingType.STRING,
            "x",
            MarshallingType.INTEGER,
            1,
            MarshallingType.LONG,
            1L,
            MarshallingType.BOOLEAN,
            true,
            MarshallingType.INSTANT,
            Instant.EPOCH,
            MarshallingType.LIST,
            List.of("x"),
            MarshallingType.MAP,
            Map.of("x", "x"));
    return SAMPLES.getOrDefault(
        field.memberName(), Objects.requireNonNull(byType.get(field.marshallingType())));
  }
}
