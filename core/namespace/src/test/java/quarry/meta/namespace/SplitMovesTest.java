package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.delete;
import static quarry.meta.namespace.Requests.request;
import static quarry.meta.namespace.Requests.utf8;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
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
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;
import quarry.meta.protocol.wire.WriteSource;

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

  @ParameterizedTest
  @EnumSource(names = {"FROM_CLIENT", "FROM_IMPORT"})
  void onlyAnImportMayNameAFreedLocationWhateverFormItsWriteHas(WriteSource source) {
    Write.Builder dated = put("a", "L");
    dated.getPutBuilder().setIfAbsent(true).setKeepModified(true);
    Write.Builder begin = Requests.write();
    begin.getBeginUploadBuilder().getRecordBuilder().setKey(utf8("c"));
    long id = Requests.body(node.write(begin), WriteResult.parser()).getVersion();
    Write.Builder part = Requests.write();
    part.getPutPartBuilder()
        .setKey(utf8("c"))
        .setUploadId(id)
        .getPartBuilder()
        .setNumber(1)
        .setLocation(utf8("N"));
    List.of("L", "M", "N", "last").forEach(location -> ok(put("old", location)));

    for (Write.Builder write : List.of(dated, inParts("b", "M"), part)) {
      Reply reply = node.write(request(write).toBuilder().setWriteSource(source).build());
      if (source == WriteSource.FROM_IMPORT) {
        assertThat(reply.getError()).isEqualTo(ErrorCode.OK);
      } else {
        assertThat(reply.getMessage()).contains("announced as free");
      }
    }
  }

  @Test
  void partsThatRaceWithDeletesNeverHaveABlobFreedTwice() {
    Random random = new Random(2);
    race(
        random,
        (key, location) -> random.nextBoolean() ? inParts(key, location) : put(key, location));

    assertThat(
            node.log.stream()
                .flatMap(entry -> LoggedChanges.of(entry.bytes()).stream())
                .flatMap(change -> change.getFreesList().stream()))
        .hasSizeGreaterThan(100)
        .doesNotHaveDuplicates();
  }

  @Test
  void putsThatRaceWithDeletesNeverNameAFreedBlobAcrossChangesOfLeader() {
    race(new Random(1), SplitMovesTest::put);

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

  private void race(Random random, BiFunction<String, String, Write.Builder> put) {
    for (int turn = 0; turn < 5000; turn++) {
      String key = "k" + random.nextInt(3);
      switch (random.nextInt(7)) {
        case 0, 1 -> node.submit(request(put.apply(key, "L" + turn / 20)));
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
  }

  private void passMinutes(int minutes) {
    for (long step = 0; step < minutes * 60L / AnswerClock.STEP.toSeconds(); step++) {
      node.nanos += AnswerClock.STEP.toNanos();
      ok(Requests.put("tick", "e"));
    }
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
