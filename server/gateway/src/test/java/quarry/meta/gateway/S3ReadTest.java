package quarry.meta.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.meta.gateway.ScriptedNode.proto;
import static quarry.meta.gateway.ScriptedNode.request;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.BucketPage;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.VersionPage;
import software.amazon.awssdk.services.s3.model.Bucket;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.HeadObjectRequest;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

class S3ReadTest extends S3Fixture {
  private static final Instant MODIFIED = Instant.parse("2025-03-01T09:08:07Z");
  private static final String RECORD = "etag:'e' modified_ms:" + (MODIFIED.toEpochMilli() + 500);
  private static final String DECLARED = "user_metadata {name:':headers' value:'whole'} ";
  private static final String WHOLE = DECLARED + "etag:'e' content_type:'a/b' ";
  private static final List<String> AWKWARD_KEYS =
      List.of(
          "a/../b",
          "./a//b/",
          "/a",
          "a+b c",
          " a ",
          "%2F%",
          "?x#y&z=*~",
          "<&>\"'",
          "\r\n\t",
          "é😀");

  @Test
  void headGivesTheRecordAndTheIndex() {
    node.answer(
        ObjectRecord.class,
        RECORD + " size:5000000000 storage_class:'GLACIER' user_metadata {name:'mtime' value:'1'}");
    HeadObjectResponse head = head(r -> {});
    assertThat(head.contentLength()).isEqualTo(5_000_000_000L);
    assertThat(head.eTag()).isEqualTo("\"e\"");
    assertThat(head.lastModified()).isEqualTo(MODIFIED);
    assertThat(head.storageClassAsString()).isEqualTo("GLACIER");
    assertThat(head.metadata()).isEqualTo(Map.of("mtime", "1"));
    assertThat(head.sdkHttpResponse().firstMatchingHeader("x-quarry-index")).hasValue("42");
    assertThat(node.requests).containsExactly(request("stat {bucket:'logs' key:'k'}"));
  }

  @ParameterizedTest
  @CsvSource({"\uffff, =?UTF-8?B?77+/?=", "\ufffe, =?UTF-8?B?77++?=", "é<, é<"})
  void anEtagOrAClassThatXmlLacksIsListedAsAHeaderHasIt(String stored, String shown) {
    var odd = ObjectRecord.newBuilder().setKey(ByteString.copyFromUtf8("k"));
    odd.setEtag(stored).setStorageClass(stored);
    node.script(_ -> Replies.ok(1, ObjectPage.newBuilder().addObjects(odd).build()));
    S3Object object = s3.listObjectsV2(r -> r.bucket("logs")).contents().getFirst();
    node.script(_ -> Replies.ok(1, VersionPage.newBuilder().addVersions(odd).build()));
    var version = s3.listObjectVersions(r -> r.bucket("logs")).versions().getFirst();

    assertThat(List.of(object.eTag(), version.eTag())).containsOnly('"' + shown + '"');
    assertThat(List.of(object.storageClassAsString(), version.storageClassAsString()))
        .containsOnly(shown);
  }

  @Test
  void theProxysReadsRequireTheMarkWhichNoBucketHasBeforeTheUpgrade() {
    node.refuse(ErrorCode.UPGRADE_REQUIRED);
    assertStatus(this::proxiedHead, 421);
    assertThat(node.requests)
        .containsExactly(request("require_complete:true stat {bucket:'logs' key:'k'}"));
  }

  @Test
  void aProxiedHeadGivesWholeHeadersWithTheirEncryption() {
    node.answer(
        ObjectRecord.class,
        WHOLE
            + "user_metadata {name:':x-amz-server-side-encryption' value:'aws:kms'}"
            + "user_metadata {name:':x-amz-server-side-encryption-aws-kms-key-id' value:'k1'}");
    HeadObjectResponse head = proxiedHead();
    assertThat(head.serverSideEncryptionAsString()).isEqualTo("aws:kms");
    assertThat(head.ssekmsKeyId()).isEqualTo("k1");
    assertThat(head.metadata()).isEmpty();
    assertThat(head.missingMeta()).isNull();
    assertThat(head.sdkHttpResponse().firstMatchingHeader("x-quarry-headers")).hasValue("whole");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "etag:'e' content_type:'a/b'",
        DECLARED + "etag:'e'",
        DECLARED + "content_type:'a/b'",
        WHOLE + "user_metadata {name:':x-amz-new' value:'1'}",
        WHOLE + "user_metadata {name:'a b' value:'1'}",
        WHOLE + "user_metadata {name:':x-amz-object-lock-mode' value:'COMPLIANCE'}",
        WHOLE + "user_metadata {name:':x-amz-tagging-count' value:'1'}",
        WHOLE + "user_metadata {name:':x-amz-server-side-encryption-customer-algorithm' value:'a'}",
        WHOLE + "user_metadata {name:':content-disposition' value:'é'}"
      })
  void aProxiedHeadIsDeclinedIfAnyHeaderMayDifferFromQuarrys(String record) {
    node.answer(ObjectRecord.class, record);
    assertStatus(this::proxiedHead, 421);
  }

  private HeadObjectResponse proxiedHead() {
    return head(r -> r.overrideConfiguration(c -> c.putHeader("x-quarry-require-complete", "1")));
  }

  @Test
  void noEtagIsInvented() {
    node.answer(ObjectRecord.class, "size:1");
    assertThat(head(r -> {}).eTag()).isNull();
    node.answer(ObjectPage.class, "objects {key:'k' size:3 modified_ms:1000}");
    S3Object listed = s3.listObjectsV2(r -> r.bucket(BUCKET)).contents().getFirst();
    assertThat(listed.eTag()).isNull();
    assertThat(listed.size()).isEqualTo(3);
    assertThat(listed.lastModified()).isEqualTo(Instant.ofEpochSecond(1));
  }

  @Test
  void theStoredContentTypeIsServedUnlessTheCallerAsksForAnother() {
    assertThat(head(r -> {}).contentType()).isEqualTo("application/octet-stream");
    node.answer(ObjectRecord.class, "content_type:'application/x-directory'");
    assertThat(head(r -> {}).contentType()).isEqualTo("application/x-directory");
    assertThat(head(r -> r.responseContentType("text/csv")).contentType()).isEqualTo("text/csv");
    assertStatus(() -> head(r -> r.responseContentType("a\r\nx: y")), 400);
  }

  @Test
  void everyReplyHasADateAndItsOwnRequestId() {
    HeadObjectResponse first = head(r -> {});
    assertThat(first.sdkHttpResponse().headers()).containsKeys("date", "server");
    assertThat(first.responseMetadata().extendedRequestId()).isEqualTo("listener-1");
    assertThat(first.responseMetadata().requestId())
        .matches("[0-9A-F]{16}")
        .isNotEqualTo(head(r -> {}).responseMetadata().requestId());
    node.refuse(ErrorCode.NO_SUCH_KEY);
    assertThatThrownBy(() -> head(r -> {}))
        .isInstanceOfSatisfying(S3Exception.class, e -> assertThat(e.requestId()).hasSize(16));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          e   | "e"            | true  | true
          e   | e              | true  | true
          e   | *              | true  | true
          e   | "x",, "e"      | true  | true
          e   | x , e          | true  | true
          e   | W/"e"          | false | true
          e   | "x", W/"e"     | false | true
          e   | "x,e,y"        | false | false
          a,b | "x", "a,b"     | true  | true
          é   | "=?UTF-8?B?w6k=?=" | true | true
          """)
  void etagsAreComparedAsHttpSays(String stored, String sent, boolean strong, boolean weak) {
    node.answer(ObjectRecord.class, "etag:'" + stored + "'");
    assertThat(statusOfHead(r -> r.ifMatch(sent))).isEqualTo(strong ? 200 : 412);
    assertThat(statusOfHead(r -> r.ifNoneMatch(sent))).isEqualTo(weak ? 304 : 200);
  }

  @Test
  void anObjectHasOneVersionAndOnePart() {
    node.answer(ObjectRecord.class, "size:5 body:'abcde'");
    var whole = s3.getObjectAsBytes(r -> r.bucket(BUCKET).key("k").versionId("null").partNumber(1));
    assertThat(whole.asUtf8String()).isEqualTo("abcde");
    assertThat(whole.response().versionId()).isEqualTo("null");
    assertThat(whole.response().contentRange()).isEqualTo("bytes 0-4/5");
    assertThat(statusOfHead(r -> r.partNumber(2))).isEqualTo(416);
    assertThat(statusOfHead(r -> r.partNumber(0))).isEqualTo(400);
    assertThat(statusOfHead(r -> r.partNumber(1).range("bytes=0-1"))).isEqualTo(400);
    assertThat(statusOfHead(r -> r.versionId("v"))).isEqualTo(400);
  }

  @Test
  void theExpectedOwnerIsTheOneThatListingsShow() {
    answerWithKeys(List.of("k"));
    String owner = s3.listObjects(r -> r.bucket(BUCKET)).contents().getFirst().owner().id();
    node.answer(ObjectRecord.class, RECORD);
    assertThat(statusOfHead(r -> r.expectedBucketOwner(owner))).isEqualTo(200);
    assertThat(statusOfHead(r -> r.expectedBucketOwner("111122223333"))).isEqualTo(403);
  }

  @Test
  void aMissInAPlainBucketIsOneRead() {
    node.refuse(ErrorCode.NO_SUCH_KEY);

    assertThatThrownBy(() -> head(r -> {})).isInstanceOf(S3Exception.class);
    assertThatThrownBy(() -> s3.getObjectAsBytes(r -> r.bucket(BUCKET).key("k")))
        .isInstanceOf(S3Exception.class);

    assertThat(node.requests).hasSize(2).allMatch(Request::hasStat);
  }

  @Test
  void anObjectThatIsPutWhileAMissLooksForItsMarkerIsServed() {
    Reply miss = Reply.newBuilder().setError(ErrorCode.NO_SUCH_KEY).setMayBeHidden(true).build();
    VersionPage latest =
        ScriptedNode.proto(VersionPage.class, "versions {key:'k' size:1 body:'x' version_id:7}");
    node.script(request -> request.hasStat() ? miss : Replies.ok(ScriptedNode.INDEX, latest));

    var got = s3.getObjectAsBytes(r -> r.bucket(BUCKET).key("k"));

    assertThat(got.asUtf8String()).isEqualTo("x");
    assertThat(got.response().versionId()).isEqualTo("7");
  }

  @Test
  void belowLevel4VersionsAreListedAsObjects() {
    node.predateVersions();
    node.answer(
        ObjectPage.class,
        "objects {key:'a b' " + RECORD + "} prefixes:'a/' continuation_token:'t'");
    ListObjectVersionsResponse page =
        s3.listObjectVersions(
            r ->
                r.bucket(BUCKET)
                    .keyMarker("a")
                    .versionIdMarker("null")
                    .delimiter("/")
                    .encodingType(EncodingType.URL));
    assertThat(node.requests)
        .containsExactly(
            request("list_objects {bucket:'logs' delimiter:'/' start_after:'a' max_keys:1000}"));
    assertThat(page.versions())
        .extracting(v -> List.of(v.key(), v.versionId(), v.isLatest(), v.lastModified()))
        .containsExactly(List.of("a b", "null", true, MODIFIED));
    assertThat(page.isTruncated()).isTrue();
    assertThat(page.nextKeyMarker()).isEqualTo("a/");
    assertThat(page.nextVersionIdMarker()).isEqualTo("null");
  }

  @Test
  void storedTextNeverBecomesAHeaderOfItsOwn() {
    node.answer(
        ObjectRecord.class,
        "etag:'\\r\\nx: y' user_metadata {name:'a' value:'\\r\\nx: y'} user_metadata {name:'b c'}");
    HeadObjectResponse head = head(r -> {});
    assertThat(head.metadata()).isEqualTo(Map.of("a", "=?UTF-8?B?DQp4OiB5?="));
    assertThat(head.missingMeta()).isEqualTo(1);
    assertThat(head.sdkHttpResponse().headers()).doesNotContainKey("x");
  }

  @Test
  void awkwardKeysArriveUnaltered() {
    AWKWARD_KEYS.forEach(key -> head(r -> r.key(key)));
    assertThat(node.requests)
        .extracting(r -> r.getStat().getKey().toStringUtf8())
        .isEqualTo(AWKWARD_KEYS);
  }

  @Test
  void awkwardKeysAreListedUnalteredInBothEncodings() {
    answerWithKeys(AWKWARD_KEYS);
    assertThat(s3.listObjectsV2(r -> r.bucket(BUCKET)).contents())
        .extracting(S3Object::key)
        .isEqualTo(AWKWARD_KEYS);
    assertThat(s3.listObjects(r -> r.bucket(BUCKET).encodingType(EncodingType.URL)).contents())
        .extracting(S3Object::key)
        .isEqualTo(AWKWARD_KEYS);
  }

  @Test
  void keysThatXmlCannotCarrySurviveUrlEncoding() {
    List<String> keys = List.of("a\0b", "\1", "\uffff");
    answerWithKeys(keys);
    assertThat(s3.listObjectsV2(r -> r.bucket(BUCKET).encodingType(EncodingType.URL)).contents())
        .extracting(S3Object::key)
        .isEqualTo(keys);
  }

  @Test
  void etagConditionsOutrankDates() {
    node.answer(ObjectRecord.class, RECORD);
    Instant earlier = MODIFIED.minusSeconds(1);
    assertStatus(() -> head(r -> r.ifMatch("\"x\"")), 412);
    assertStatus(() -> head(r -> r.ifUnmodifiedSince(earlier)), 412);
    assertStatus(() -> head(r -> r.ifNoneMatch("\"x\", \"e\"")), 304);
    assertStatus(() -> head(r -> r.ifModifiedSince(MODIFIED)), 304);
    assertThat(head(r -> r.ifMatch("e").ifUnmodifiedSince(earlier)).eTag()).isNotNull();
    assertThat(head(r -> r.ifNoneMatch("x").ifModifiedSince(MODIFIED)).eTag()).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({
    "bytes=1-2, bc",
    "bytes=3-, de",
    "bytes=-2, de",
    "bytes=-9, abcde",
    "bytes=4-99999999999999999999, e",
    "bytes=3-1, abcde"
  })
  void getServesRangesOfAnInlineBody(String range, String expected) {
    node.answer(ObjectRecord.class, "size:5 body:'abcde'");
    assertThat(s3.getObjectAsBytes(r -> r.bucket(BUCKET).key("k").range(range)).asUtf8String())
        .isEqualTo(expected);
  }

  @Test
  void getNeverInventsData() {
    node.answer(ObjectRecord.class, "size:5");
    assertError(() -> s3.getObject(r -> r.bucket(BUCKET).key("k")), 403, "InvalidObjectState");
    assertError(
        () -> s3.getObject(r -> r.bucket(BUCKET).key("k").range("bytes=5-")), 416, "InvalidRange");
  }

  @Test
  void listV2TranslatesBothWays() {
    node.answer(
        ObjectPage.class,
        "objects {key:'p/k' size:3 " + RECORD + "} prefixes:'p/d e/' continuation_token:'next'");
    ListObjectsV2Response page =
        s3.listObjectsV2(
            r ->
                r.bucket(BUCKET)
                    .prefix("p+ /")
                    .delimiter("/")
                    .startAfter("s")
                    .continuationToken("t")
                    .maxKeys(5000)
                    .encodingType(EncodingType.URL));
    assertThat(node.requests)
        .containsExactly(
            request(
                "list_objects {bucket:'logs' prefix:'p+ /' delimiter:'/' start_after:'s'"
                    + " continuation_token:'t' max_keys:1000}"));
    assertThat(page.contents())
        .containsExactly(
            S3Object.builder()
                .key("p/k")
                .size(3L)
                .eTag("\"e\"")
                .lastModified(MODIFIED)
                .storageClass("STANDARD")
                .build());
    assertThat(page.commonPrefixes().getFirst().prefix()).isEqualTo("p/d e/");
    assertThat(page.prefix()).isEqualTo("p+ /");
    assertThat(page.keyCount()).isEqualTo(2);
    assertThat(page.isTruncated()).isTrue();
    assertThat(page.nextContinuationToken()).isEqualTo("next");
  }

  @Test
  void listV1ResumesAfterTheLastEntryInByteOrder() {
    node.answer(ObjectPage.class, "objects {key:'Ａ'} prefixes:'😀/' continuation_token:'t'");
    assertThat(s3.listObjects(r -> r.bucket(BUCKET).delimiter("/").marker("m")).nextMarker())
        .isEqualTo("😀/");
    assertThat(node.requests.getFirst().getListObjects().getStartAfter().toStringUtf8())
        .isEqualTo("m");
  }

  @Test
  void anEmptyPageWithMoreBehindItIsNeverShown() {
    node.script(
        request -> {
          boolean first = request.getListObjects().getContinuationToken().isEmpty();
          return Replies.ok(
              1, proto(ObjectPage.class, first ? "continuation_token:'t'" : "objects {key:'k'}"));
        });
    assertThat(s3.listObjects(r -> r.bucket(BUCKET)).contents()).hasSize(1);
  }

  @Test
  void fortyThousandBucketsAreListedWithOrWithoutPages() {
    List<String> names = IntStream.range(10_000, 50_000).mapToObj(i -> "b" + i).toList();
    node.script(
        request -> {
          int from = names.indexOf(request.getListBuckets().getStartAfter()) + 1;
          int to = Math.min(names.size(), from + request.getListBuckets().getMaxBuckets());
          BucketPage.Builder page = BucketPage.newBuilder().setTruncated(to < names.size());
          names.subList(from, to).forEach(name -> page.addBucketsBuilder().setName(name));
          return Replies.ok(1, page.build());
        });
    assertThat(s3.listBuckets().buckets().stream().map(Bucket::name).toList()).isEqualTo(names);
    assertThat(node.requests)
        .as("a list that goes on after another page is of another moment")
        .allMatch(request -> request.getListBuckets().getStartAfter().isEmpty());
    assertThat(
            s3.listBucketsPaginator(r -> r.maxBuckets(7000)).buckets().stream()
                .map(Bucket::name)
                .toList())
        .isEqualTo(names);
  }

  @Test
  void aTokenOfAnotherServiceIsNotTakenForABucketsName() {
    for (String token : List.of("photos", "photos!00000000", "!")) {
      assertError(() -> s3.listBuckets(r -> r.continuationToken(token)), 400, "InvalidArgument");
    }
    assertThat(node.requests).isEmpty();
  }

  @Test
  void aHeadGivesTheHeadersThatTheDataLayerRecordedAndNoOthers() {
    node.answer(
        ObjectRecord.class,
        """
        size:7 etag:'e'
        user_metadata {name:':content-encoding' value:'gzip'}
        user_metadata {name:':cache-control' value:'max-age=60'}
        user_metadata {name:':content-length' value:'1'}
        """);

    HeadObjectResponse head = s3.headObject(r -> r.bucket(BUCKET).key("k"));

    assertThat(head.contentEncoding()).isEqualTo("gzip");
    assertThat(head.cacheControl()).isEqualTo("max-age=60");
    assertThat(head.contentLength()).isEqualTo(7);
    assertThat(head.missingMeta()).isOne();
    assertThat(head.metadata()).isEmpty();
  }

  @Test
  void bucketQuestionsDependOnItsExistence() {
    assertThat(s3.headBucket(r -> r.bucket(BUCKET)).bucketRegion()).isEqualTo("us-east-1");
    assertThat(s3.getBucketLocation(r -> r.bucket(BUCKET)).locationConstraintAsString()).isEmpty();
    node.refuse(ErrorCode.NO_SUCH_BUCKET);
    assertStatus(() -> s3.headBucket(r -> r.bucket(BUCKET)), 404);
    assertError(() -> s3.getBucketLocation(r -> r.bucket(BUCKET)), 404, "NoSuchBucket");
  }

  @Test
  void theSdkRetriesARefusal() {
    node.script(request -> node.requests.size() < 3 ? Replies.unavailable("lag") : Replies.ok(1));
    client(b -> b.overrideConfiguration(c -> {})).headObject(r -> r.bucket(BUCKET).key("k"));
    assertThat(node.requests).hasSize(3);
  }

  private HeadObjectResponse head(Consumer<HeadObjectRequest.Builder> changes) {
    return s3.headObject(r -> changes.accept(r.bucket(BUCKET).key("k")));
  }

  private int statusOfHead(Consumer<HeadObjectRequest.Builder> changes) {
    try {
      return head(changes).sdkHttpResponse().statusCode();
    } catch (S3Exception e) {
      return e.statusCode();
    }
  }

  private void answerWithKeys(List<String> keys) {
    ObjectPage.Builder page = ObjectPage.newBuilder();
    keys.forEach(key -> page.addObjectsBuilder().setKey(ByteString.copyFromUtf8(key)));
    node.script(request -> Replies.ok(1, page.build()));
  }
}
