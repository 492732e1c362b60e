package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.delete;
import static quarry.meta.namespace.Requests.request;
import static quarry.meta.namespace.Requests.utf8;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.namespace.state.AnswerClock;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.protocol.wire.CallerAge;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Write;

/** Copies and moves that a program makes by a stat, a put and a delete. */
class SplitMovesTest {
  private final TestNode node = TestNode.with();

  SplitMovesTest() {
    ok(Requests.write().setUpdateBucket(UpdateBucket.newBuilder().setCountBlobs(true)));
  }

  @Test
  void aFreedLocationIsRefusedForAQuarterOfAnHourAndItsRowThenExpires() {
    ok(put("a", "L"));
    ok(put("a", "M"));
    passMinutes(14);
    ok(delete("a"));
    node.flushAndRestart();
    passMinutes(15);
    assertThat(node.write(put("b", "M")).getMessage()).contains("announced as free");

    passMinutes(2);
    try (StoreCursor rows =
        node.store.view().cursor(RowKind.ANSWER.first(), RowKind.ANSWER.end())) {
      assertThat(rows.next()).isFalse();
    }
  }

  @Test
  void anImportMayBringAFreedLocationBackAndItCanThenBeShared() {
    ok(put("a", "L"));
    ok(delete("a"));
    Write.Builder undo = put("a", "L");
    undo.getPutBuilder().setIfAbsent(true).setKeepModified(true);

    ok(undo);
    ok(put("b", "L"));
  }

  @Test
  void putsThatRaceWithDeletesNeverNameAFreedBlobAcrossChangesOfLeader() {
    Random random = new Random(1);
    for (int turn = 0; turn < 5000; turn++) {
      String key = "k" + random.nextInt(3);
      switch (random.nextInt(7)) {
        case 0, 1 -> node.submit(request(put(key, "L" + turn / 20)));
        case 2, 3 -> node.submit(request(delete(key)));
        case 4 -> node.finishReads();
        case 5 -> node.commitOne();
        default -> node.apply(2);
      }
      if (random.nextInt(200) == 0) {
        node.crashAndLead(random.nextInt(3));
      }
    }
    node.settle();

    Set<ByteString> freed = new HashSet<>();
    for (LoggedPayload entry : node.log) {
      for (Change change : LoggedChanges.of(entry.bytes())) {
        assertThat(freed).doesNotContain(change.getAfter().getLocation());
        freed.addAll(change.getFreesList());
      }
    }
    assertThat(freed).hasSizeGreaterThan(100);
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

  @Test
  @ExpectedToFail(
      value = "journal/bugs/put-names-a-freed-blob.md",
      withExceptions = AssertionError.class)
  void aFreedLocationIsRefusedForEver() {
    ok(put("a", "L"));
    ok(delete("a"));
    passMinutes(31);

    assertThat(node.write(put("b", "L")).getError()).isNotEqualTo(ErrorCode.OK);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bugs/batch-moves-lose-parts.md",
      withExceptions = AssertionError.class)
  void partsOutlastAMoveIntoABucketThatSharesNoBlobs() {
    ok(Requests.createBucket().setBucket("plain"));
    putInParts("tmp");
    putWithoutData("plain", CallerAge.BEFORE_LEVEL_THREE);

    assertThat(node.write(delete("tmp")).getError()).isNotEqualTo(ErrorCode.OK);
  }

  private void passMinutes(int minutes) {
    for (long step = 0; step < minutes * 60L / AnswerClock.STEP.toSeconds(); step++) {
      node.nanos += AnswerClock.STEP.toNanos();
      ok(Requests.put("tick", "e"));
    }
  }

  private void putInParts(String key) {
    Write.Builder put = Requests.put(key, "e-1");
    put.getPutBuilder()
        .getRecordBuilder()
        .setSize(7)
        .addPartListBuilder()
        .setNumber(1)
        .setSize(7)
        .setLocation(utf8("P"));
    ok(put);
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
