package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.utf8;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/** An import's put takes the parts of an open upload. */
class OpenUploadPutTest {
  private final TestNode node = TestNode.with().callingAsStore();
  private long id;

  @BeforeEach
  void uploadTwoParts() {
    node.write(Requests.write().setUpdateBucket(UpdateBucket.newBuilder().setCountBlobs(true)));
    Write.Builder begin = Requests.write();
    begin.getBeginUploadBuilder().getRecordBuilder().setKey(utf8("k"));
    id = Requests.body(node.write(begin), WriteResult.parser()).getVersion();
    for (int number = 1; number <= 2; number++) {
      Write.Builder part = Requests.write();
      part.getPutPartBuilder()
          .setKey(utf8("k"))
          .setUploadId(id)
          .getPartBuilder()
          .setNumber(number)
          .setSize(5)
          .setLocation(utf8("blob " + number));
      assertThat(node.write(part).getError()).isEqualTo(ErrorCode.OK);
    }
  }

  @Test
  void theObjectKeepsItsTimeAndEndsTheUpload() {
    assertThat(put(record("k", 10, 2).setKeepModified(true))).isEqualTo(ErrorCode.OK);

    assertThat(node.stat("k"))
        .extracting(
            ObjectRecord::getUploadId, ObjectRecord::getPartCount, ObjectRecord::getModifiedMs)
        .containsExactly(id, 2, 500L);
    assertThat(abort()).isEqualTo(ErrorCode.NO_SUCH_UPLOAD);
    assertThat(LoggedChanges.of(node.log.getLast().bytes())).allMatch(c -> c.getFreesCount() == 0);
    assertThat(put(record("k", 10, 2))).as("now as a record put back").isEqualTo(ErrorCode.OK);
  }

  @Test
  void aPutThatIsNotOfExactlyThisUploadLeavesItOpen() {
    assertThat(put(record("k", 9, 2))).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(put(record("k", 10, 1))).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(put(record("k", 10, 0))).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(put(record("other", 10, 2))).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    assertThat(put(record("k", 10, 2).setIfExists(true))).isEqualTo(ErrorCode.NO_SUCH_KEY);

    assertThat(abort()).isEqualTo(ErrorCode.OK);
  }

  private Put.Builder record(String key, long size, int parts) {
    Put.Builder put = Requests.putOf(key, "e-2");
    put.getRecordBuilder().setSize(size).setUploadId(id).setPartCount(parts).setModifiedMs(500);
    return put;
  }

  private ErrorCode put(Put.Builder put) {
    return node.write(Requests.write().setPut(put)).getError();
  }

  private ErrorCode abort() {
    Write.Builder abort = Requests.write();
    abort.getAbortUploadBuilder().setKey(utf8("k")).setUploadId(id);
    return node.write(abort).getError();
  }
}
