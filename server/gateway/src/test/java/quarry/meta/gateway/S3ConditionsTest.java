package quarry.meta.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.NewFields;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Idempotency;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** S3 requests whose answers depend on a date, or on more than one reply of the node. */
class S3ConditionsTest extends S3Fixture {
  private static final ObjectRecord EMPTY =
      ObjectRecord.newBuilder().setEtag("e").setVersion(5).build();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Fri, 08 Jan 2027 20:03:16 GMT",
        "Fri, 08 Jan 2027 20:03:16 UTC",
        "Fri, 08 Jan 2027 22:03:16 +0200",
        "Friday, 08-Jan-27 20:03:16 GMT",
        "Fri Jan  8 20:03:16 2027"
      })
  void aDateIsReadInItsOwnZone(String date) {
    answerWrites(_ -> Replies.error(ErrorCode.PRECONDITION_FAILED, ""));

    assertThat(copyIfUnmodifiedSince(date)).isEqualTo(412);
    assertThat(node.requests.getLast().getWrite().getTest().getModifiedBeforeMs())
        .isEqualTo(Instant.parse("2027-01-08T20:03:17Z").toEpochMilli());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-08T20:03:16Z",
        "Fri, 08 Jan 2027 12:03:16 PST",
        "Sun, 31 Feb 2027 12:03:16 GMT"
      })
  void aCopyWithAnUnreadableDateIsRefused(String date) {
    assertThat(copyIfUnmodifiedSince(date)).isEqualTo(400);
    assertThat(node.requests).isEmpty();
  }

  @Test
  void aCopyThroughAnOldLeaderUsesUpItsOwnKeyAndIsMadeUnderTheFormer() {
    answerWrites(write -> asOldLeader(write, Replies.error(ErrorCode.NO_SUCH_UPLOAD, "")));
    copy();

    Idempotency both = node.keys.getFirst();
    assertThat(node.keys)
        .map(Idempotency::getKey)
        .containsExactly(both.getKey(), both.getKey(), both.getFormerKey());

    answerWrites(write -> asOldLeader(write, Replies.AMBIGUOUS_RETRY));
    assertError(this::copy, 504, "OutcomeUnknown");
  }

  @Test
  void aCopyThroughAnOldLeaderRequiresTheVersionThatWasJudged() {
    answerWrites(write -> asOldLeader(write, Replies.error(ErrorCode.NO_SUCH_UPLOAD, "")));

    assertThat(copy()).isEqualTo("\"e\"");
    assertThat(node.requests.getLast().getWrite().getCopy().getIfVersion()).isEqualTo(5);
  }

  @Test
  void aCopyThroughAnOldLeaderDoesNotKeepAnAclThatItShouldReplace() {
    ObjectRecord source =
        EMPTY.toBuilder().setAttributes(ByteString.copyFromUtf8("public")).build();
    Reply toClaim = Replies.error(ErrorCode.NO_SUCH_UPLOAD, "");
    node.script(
        request -> {
          if (request.hasStat()) {
            return Replies.ok(1, source);
          }
          return request.getWrite().getCopy().getIfVersion() > source.getVersion()
              ? Replies.error(ErrorCode.PRECONDITION_FAILED, "")
              : asOldLeader(request.getWrite(), toClaim);
        });

    assertError(
        () ->
            s3.copyObject(
                r ->
                    r.sourceBucket(BUCKET)
                        .sourceKey("from")
                        .destinationBucket(BUCKET)
                        .destinationKey("k")
                        .acl("private")),
        400,
        "InvalidArgument");
  }

  @Test
  void aRefusalThatAnOldLeaderForgetsIsDecidedAgain() {
    Reply forgotten = NewFields.fromFourthRelease(Replies.error(ErrorCode.PRECONDITION_FAILED, ""));
    answerWrites(_ -> forgotten);
    assertError(this::copy, 412, "PreconditionFailed");
    assertThat(node.requests).filteredOn(Request::hasWrite).hasSize(2);

    Iterator<Reply> replies =
        List.of(forgotten, Replies.ok(1, WriteResult.newBuilder().setEtag("e").build())).iterator();
    answerWrites(_ -> replies.next());
    assertThat(copy()).isEqualTo("\"e\"");

    Iterator<Reply> ofTwin = List.of(forgotten, Replies.AMBIGUOUS_RETRY).iterator();
    answerWrites(_ -> ofTwin.next());
    assertError(this::copy, 504, "OutcomeUnknown");
  }

  /** The stat finds the etag "e". By the time of the write, the key is gone or has passed. */
  @Test
  void aListOfEtagsGetsTheAnswerThatAnOldLeaderRemembers() {
    Runnable delete = () -> s3.deleteObject(r -> r.bucket(BUCKET).key("k").ifMatch("\"a\", \"b\""));
    answerWrites(write -> asOldLeader(write, Replies.error(ErrorCode.NO_SUCH_KEY, "")));
    assertError(delete::run, 404, "NoSuchKey");

    answerWrites(write -> asOldLeader(write, Replies.ok(2)));
    delete.run();
    assertThat(node.requests.getLast().getWrite().getDelete())
        .isEqualTo(ScriptedNode.proto(Delete.class, "key: 'k' if_match: 'a'"));
  }

  @Test
  void etagsThatNoRecordCanHaveGetTheAnswerThatAnOldLeaderRemembers() {
    String tooLong = "\"" + "z".repeat(Limits.ETAG_BYTES + 1) + "\"";
    answerWrites(write -> asOldLeader(write, Replies.error(ErrorCode.NO_SUCH_KEY, "")));
    for (String etags : List.of("W/\"e\"", tooLong + ", \"a\"", tooLong + ", W/\"e\"")) {
      assertError(
          () -> s3.deleteObject(r -> r.bucket(BUCKET).key("k").ifMatch(etags)), 404, "NoSuchKey");
      assertThat(node.requests.getLast().getWrite().getDelete().getIfMatch()).isIn("", "a");
    }
  }

  @Test
  void aCopyWhoseResultLacksTheEtagTakesItOnlyFromItsOwnVersionOrAnUnchangedSource() {
    copyAsVersion5AndFind(1, 5);
    assertThat(copy()).isEqualTo("\"5\"");

    copyAsVersion5AndFind(1, 6, 1);
    assertThat(copy()).isEqualTo("\"1\"");

    copyAsVersion5AndFind(1, 6, 2);
    assertError(this::copy, 504, "OutcomeUnknown");

    node.script(
        request -> request.hasStat() ? Replies.error(ErrorCode.NO_SUCH_KEY, "") : Replies.ok(1));
    assertError(this::copy, 504, "OutcomeUnknown");
  }

  @Test
  void aCopyWhoseResultLacksTheEtagNamesTheIndexOfItsWrite() {
    node.script(
        request ->
            request.hasStat()
                ? Replies.ok(9, EMPTY)
                : Replies.ok(5, WriteResult.newBuilder().setVersion(5).build()));

    var copied =
        s3.copyObject(
            r ->
                r.sourceBucket(BUCKET)
                    .sourceKey("a")
                    .destinationBucket(BUCKET)
                    .destinationKey("k"));

    assertThat(copied.sdkHttpResponse().firstMatchingHeader("x-quarry-index")).hasValue("5");
  }

  @Test
  void theHeadOfAPartShowsTheRecordThatWasReadWithIt() {
    ObjectRecord old = EMPTY.toBuilder().setSize(9).setUploadId(3).setPartCount(1).build();
    PartPage page =
        PartPage.newBuilder()
            .setRecord(old.toBuilder().setEtag("newer"))
            .addParts(Part.newBuilder().setNumber(1).setSize(9))
            .build();
    node.script(request -> request.hasStat() ? Replies.ok(1, old) : Replies.ok(2, page));

    assertThat(s3.headObject(r -> r.bucket(BUCKET).key("k").partNumber(1)).eTag())
        .isEqualTo("\"newer\"");
  }

  /** Takes the versions that the stats find in turn. Each has its number as its etag. */
  private void copyAsVersion5AndFind(Integer... versions) {
    Iterator<ObjectRecord> found =
        Stream.of(versions)
            .map(each -> EMPTY.toBuilder().setVersion(each).setEtag(each.toString()).build())
            .iterator();
    node.script(
        request ->
            Replies.ok(
                1,
                request.hasStat() ? found.next() : WriteResult.newBuilder().setVersion(5).build()));
  }

  private void answerWrites(Function<Write, Reply> leader) {
    node.script(
        request -> request.hasStat() ? Replies.ok(1, EMPTY) : leader.apply(request.getWrite()));
  }

  private static Reply asOldLeader(Write write, Reply toClaim) {
    if (write.hasTest()) {
      return Replies.error(ErrorCode.UPGRADE_REQUIRED, "");
    }
    return write.hasCopy() ? Replies.ok(2) : toClaim;
  }

  private String copy() {
    return s3.copyObject(
            r ->
                r.sourceBucket(BUCKET)
                    .sourceKey("from")
                    .destinationBucket(BUCKET)
                    .destinationKey("k"))
        .copyObjectResult()
        .eTag();
  }

  private int copyIfUnmodifiedSince(String date) {
    return catchThrowableOfType(
            S3Exception.class,
            () ->
                s3.copyObject(
                    r ->
                        r.sourceBucket(BUCKET)
                            .sourceKey("from")
                            .destinationBucket(BUCKET)
                            .destinationKey("k")
                            .overrideConfiguration(
                                c -> c.putHeader("x-amz-copy-source-if-unmodified-since", date))))
        .statusCode();
  }
}
