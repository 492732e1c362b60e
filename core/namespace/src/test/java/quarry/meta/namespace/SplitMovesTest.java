package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.delete;
import static quarry.meta.namespace.Requests.request;
import static quarry.meta.namespace.Requests.utf8;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.meta.protocol.wire.CallerAge;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Write;

/** Moves by a put that knows no parts, and a delete that {@link BlobGuardTest}'s rules let pass. */
class SplitMovesTest {
  private final TestNode node = TestNode.with().callingAsStore();

  SplitMovesTest() {
    ok(Requests.write().setUpdateBucket(UpdateBucket.newBuilder().setCountBlobs(true)));
  }

  @ParameterizedTest
  @EnumSource(names = {"BEFORE_LEVEL_THREE", "MAY_NOT_KNOW_ATTRIBUTES"})
  void partsThatAPutLeftBehindAreNotDeletedButCanBeRenamed(CallerAge age) {
    putInParts("tmp");
    putWithoutData(Requests.BUCKET, age);
    node.flushAndRestart();

    assertThat(node.write(delete("tmp")).getMessage()).contains("made of parts");
    assertThat(node.write(put("tmp", "other")).getMessage()).contains("made of parts");
    ok(Requests.write().setRename(Rename.newBuilder().setKey(utf8("tmp")).setTo(utf8("out"))));
    assertThat(node.stat("out").getPartCount()).isOne();
    ok(delete("out"));
  }

  @Test
  void thePartsMayGoOnceTheRecordWithoutDataHasGone() {
    putInParts("tmp");
    putWithoutData(Requests.BUCKET, CallerAge.BEFORE_LEVEL_THREE);

    ok(delete("out"));
    ok(delete("tmp"));
  }

  @Test
  void aRecordThatIsOlderThanThePartsIsNoMoveOfThem() {
    putWithoutData(Requests.BUCKET, CallerAge.BEFORE_LEVEL_THREE);
    putInParts("tmp");

    ok(delete("tmp"));
  }

  private void putInParts(String key) {
    ok(inParts(key, "P"));
  }

  private static Write.Builder inParts(String key, String location) {
    Write.Builder put = Requests.put(key, "e-1");
    put.getPutBuilder()
        .getRecordBuilder()
        .setSize(7)
        .addPartListBuilder()
        .setNumber(1)
        .setSize(7)
        .setLocation(utf8(location));
    return put;
  }

  private void putWithoutData(String bucket, CallerAge age) {
    Write.Builder put = Requests.put("out", "e-1").setBucket(bucket);
    put.getPutBuilder().getRecordBuilder().setSize(7);
    Request request = request(put).toBuilder().setCallerAge(age).build();
    assertThat(node.write(request).getError()).isEqualTo(ErrorCode.OK);
  }

  private void ok(Write.Builder write) {
    assertThat(node.write(write).getError()).isEqualTo(ErrorCode.OK);
  }

  private static Write.Builder put(String key, String location) {
    Write.Builder put = Requests.put(key, "e");
    put.getPutBuilder().getRecordBuilder().setLocation(utf8(location));
    return put;
  }
}
