package quarry.meta.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.time.Instant;
import java.util.Iterator;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.Reply;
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
