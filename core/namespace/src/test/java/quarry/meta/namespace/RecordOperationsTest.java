package quarry.meta.namespace;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.createBucket;
import static quarry.meta.namespace.Requests.delete;
import static quarry.meta.namespace.Requests.put;
import static quarry.meta.namespace.Requests.putOf;
import static quarry.meta.namespace.Requests.request;
import static quarry.meta.namespace.Requests.utf8;
import static quarry.meta.namespace.Requests.write;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Validation;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Patch;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.StatResult;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/** Attributes, patches, checks, batches across buckets, and the conditions of format level 3. */
class RecordOperationsTest {
  private static final String OTHER = "other";

  private final TestNode node = TestNode.with("a", "b");

  @Test
  void aPatchChangesOnlyTheAttributesAndTheVersionAndDisplacesNothing() {
    Write.Builder put = put("a", "123");
    put.getPutBuilder()
        .getRecordBuilder()
        .setLocation(utf8("blob"))
        .setBody(utf8("abc"))
        .setAttributes(utf8("old"));
    node.write(put);
    ObjectRecord before = node.stat("a");
    assertThat(before.getAttributes()).isEqualTo(utf8("old"));
    node.wallMillis += 5000;
    WriteResult result = result(patch("a", utf8("new")).setReturnPrevious(true));

    assertThat(result.getVersion()).isGreaterThan(before.getVersion());
    assertThat(result.getModifiedMs()).isEqualTo(before.getModifiedMs());
    assertThat(result.getPreviousList()).containsExactly(StatResult.getDefaultInstance());
    assertThat(node.stat("a"))
        .isEqualTo(
            before.toBuilder().setAttributes(utf8("new")).setVersion(result.getVersion()).build());
    assertThat(error(patch("missing", utf8("x")))).isEqualTo(ErrorCode.NO_SUCH_KEY);
  }

  @Test
  void attributesNeverMakeARecordLargerThanTheLargestWithout() {
    ByteString largest = ByteString.copyFrom(new byte[Limits.ATTRIBUTES_BYTES]);
    Write.Builder put = put("a", "e");
    for (int i = 0; i < 500; i++) {
      put.getPutBuilder().getRecordBuilder().addUserMetadataBuilder().setName("n" + i);
    }
    assertThat(error(put)).isEqualTo(ErrorCode.OK);
    assertThat(error(patch("a", largest))).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(error(patch("b", largest))).isEqualTo(ErrorCode.OK);
    put.getPutBuilder().getRecordBuilder().setAttributes(largest);
    assertThat(Validation.check(request(put))).isNotNull();
    assertThat(Validation.check(request(patch("b", largest.concat(utf8("x")))))).isNotNull();
  }

  @Test
  void aRenameCanTestItsTargetAndKeepItsTime() {
    long timeMs = node.stat("a").getModifiedMs();
    node.wallMillis += 5000;
    Rename rename =
        Rename.newBuilder().setKey(utf8("a")).setTo(utf8("b")).setKeepModified(true).build();
    for (Rename.Builder refused :
        List.of(
            rename.toBuilder().setIfMatch("wrong"),
            rename.toBuilder().setIfTargetMatch("wrong"),
            rename.toBuilder().setIfTargetVersion(node.stat("a").getVersion()),
            rename.toBuilder().setTo(utf8("free")).setIfTargetMatch("etag"))) {
      assertThat(error(write().setRename(refused))).isEqualTo(ErrorCode.PRECONDITION_FAILED);
    }
    assertThat(
            result(write().setRename(rename.toBuilder().setIfTargetMatch("etag"))).getModifiedMs())
        .isEqualTo(timeMs);
    assertThat(node.stat("b").getModifiedMs()).isEqualTo(timeMs);
    assertThat(node.stat("b").getPlacedMs()).isGreaterThan(timeMs);
  }

  @Test
  void ifExistsHoldsForAnyRecordButNotAfterAnUncommittedDelete() {
    Request replace = request(write().setPut(putOf("a", "new").setIfExists(true)));
    node.submit(request(put("a", "racer")));
    CompletableFuture<Reply> first = node.submit(replace);
    node.submit(request(delete("a")));
    assertThat(node.write(replace).getError()).isEqualTo(ErrorCode.NO_SUCH_KEY);
    assertThat(first.join().getError()).isEqualTo(ErrorCode.OK);
    assertThat(error(write().setDelete(Delete.newBuilder().setKey(utf8("a")).setIfExists(true))))
        .isEqualTo(ErrorCode.NO_SUCH_KEY);
  }

  @Test
  void aBatchAcrossBucketsHappensWholeOrNotAtAll() {
    Write.Builder move = write().setReturnPrevious(true);
    move.getBatchBuilder().addOpsBuilder().setDelete(delete("a").getDelete());
    move.getBatchBuilder().addOpsBuilder().setBucket(OTHER).setPut(putOf("a", "moved"));
    move.getBatchBuilder().addOpsBuilder().getCheckBuilder().setKey(utf8("b")).setIfAbsent(true);
    assertThat(Validation.check(request(move))).isNull();

    assertThat(node.write(move).getMessage()).isEqualTo("ops[1]: the bucket does not exist");
    Write.Builder create = createBucket().setBucket(OTHER);
    create.getCreateBucketBuilder().getInitialBuilder().setQuotaBytes(4);
    node.write(create);
    assertThat(node.write(move).getMessage()).isEqualTo("ops[2]: the condition does not hold");
    node.write(delete("b"));
    node.write(put("a", "old").setBucket(OTHER));
    node.flushAndRestart();
    assertThat(node.write(move).getCause()).isEqualTo(Cause.QUOTA_EXCEEDED);
    node.write(
        write().setBucket(OTHER).setUpdateBucket(UpdateBucket.newBuilder().setQuotaBytes(5)));

    assertThat(result(move).getPreviousList())
        .extracting(each -> each.getRecord().getEtag())
        .containsExactly("etag", "old", "");
    assertThat(LoggedChanges.of(node.log.getLast().bytes()))
        .extracting(change -> change.getBucket())
        .containsExactly(Requests.BUCKET, OTHER);
  }

  @Test
  void aBatchMayNotPassALocationToAnotherBucket() {
    node.write(createBucket().setBucket(OTHER));
    Write.Builder put = put("a", "e");
    put.getPutBuilder().getRecordBuilder().setLocation(utf8("blob"));
    node.write(put);
    Write.Builder move = write();
    move.getBatchBuilder().addOpsBuilder().setDelete(delete("a").getDelete());
    move.getBatchBuilder().addOpsBuilder().setBucket(OTHER).setPut(put.getPut());
    assertThat(error(move)).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    move.getBatchBuilder()
        .getOpsBuilder(1)
        .setBucket(Requests.BUCKET)
        .getPutBuilder()
        .getRecordBuilder()
        .setKey(utf8("c"));
    assertThat(error(move)).isEqualTo(ErrorCode.OK);
  }

  @Test
  void aBatchMayNotNameAKeyTwiceByNamingItsOwnBucket() {
    Write.Builder twice = write();
    twice.getBatchBuilder().addOpsBuilder().setPut(putOf("a", "1"));
    twice.getBatchBuilder().addOpsBuilder().setBucket(Requests.BUCKET).setPut(putOf("a", "2"));
    assertThat(requireNonNull(Validation.check(request(twice))).getMessage())
        .contains("already in this batch");
  }

  private static Write.Builder patch(String key, ByteString attributes) {
    return write().setPatch(Patch.newBuilder().setKey(utf8(key)).setAttributes(attributes));
  }

  private ErrorCode error(Write.Builder write) {
    return node.write(write).getError();
  }

  private WriteResult result(Write.Builder write) {
    return Requests.body(node.write(write), WriteResult.parser());
  }
}
