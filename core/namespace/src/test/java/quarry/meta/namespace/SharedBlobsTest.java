package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static quarry.meta.namespace.Requests.BUCKET;
import static quarry.meta.namespace.Requests.delete;
import static quarry.meta.namespace.Requests.request;
import static quarry.meta.namespace.Requests.utf8;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.BucketConfigs;
import quarry.meta.namespace.store.Row;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BucketConfig;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.OpenPin;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/** Copies, the counts of their blobs, and the refusals of callers that know of neither. */
class SharedBlobsTest {
  private static final String OTHER = "other";
  private static final String PLAIN = "plain";

  private final TestNode node = TestNode.with().callingAsStore();

  SharedBlobsTest() {
    node.write(Requests.createBucket().setBucket(OTHER));
    node.write(Requests.createBucket().setBucket(PLAIN));
    node.write(countBlobs(true));
    node.write(countBlobs(true).setBucket(OTHER));
  }

  @Test
  void onlyTheLastHolderFreesABlobWhicheverWayEachCameToHoldIt() {
    node.write(put("a", "L"));
    node.write(put("imported", "L"));
    node.write(copy("a", "b").setBucket(OTHER));
    node.write(copy("a", "a"));
    node.write(
        Requests.write().setRename(Rename.newBuilder().setKey(utf8("a")).setTo(utf8("imported"))));
    node.flushAndRestart();
    node.write(put("imported", "M"));
    assertThat(freed()).isEmpty();

    node.write(delete("b").setBucket(OTHER));
    assertThat(freed()).containsExactly("other/b:L");
    assertThat(node.audit()).isEqualTo(Audit.Verdict.MATCHES);
  }

  @Test
  void aBatchFreesOnceWhatItDropsTwiceAndNothingThatItMoves() {
    node.write(put("a", "L"));
    node.write(copy("a", "b"));
    node.write(put("c", "M"));
    Batch.Builder batch = Batch.newBuilder();
    batch.addOpsBuilder().setBucket(OTHER).setPut(put("c", "M").getPut());
    Stream.of("a", "b", "c")
        .forEach(key -> batch.addOpsBuilder().setDelete(delete(key).getDelete()));

    assertThat(node.write(Requests.write().setBatch(batch)).getError()).isEqualTo(ErrorCode.OK);
    assertThat(freed()).containsExactly("bucket/b:L");
  }

  @Test
  void racingCopiesAndDeletesFreeEachBlobOnceAcrossChangesOfLeader() {
    Random random = new Random(1);
    for (int turn = 0; turn < 5000; turn++) {
      String key = "k" + random.nextInt(4);
      String bucket = random.nextBoolean() ? BUCKET : OTHER;
      switch (random.nextInt(8)) {
        case 0 -> node.submit(request(put(key, "L" + turn).setBucket(bucket)));
        case 1, 2 -> node.submit(request(copy("k" + random.nextInt(4), key).setBucket(bucket)));
        case 3 -> node.submit(request(delete(key).setBucket(bucket)));
        case 4, 5 -> node.finishReads();
        case 6 -> node.commitOne();
        default -> node.apply(2);
      }
      if (random.nextInt(200) == 0) {
        node.crashAndLead(random.nextInt(3));
      }
    }
    node.settle();

    Map<String, ByteString> held = new HashMap<>();
    for (Change change : changes()) {
      held.put(
          change.getBucket() + change.getKey().toStringUtf8(), change.getAfter().getLocation());
      ByteString old = change.getBefore().getLocation();
      assertThat(change.getFreesList())
          .isEqualTo(old.isEmpty() || held.containsValue(old) ? List.of() : List.of(old));
    }
    assertThat(changes().stream().flatMap(change -> change.getFreesList().stream()))
        .hasSizeGreaterThan(200)
        .doesNotHaveDuplicates();
  }

  @Test
  void aBlobNeverPassesBetweenABucketThatCountsAndOneThatDoesNot() {
    node.write(put("a", "L"));
    node.write(put("inline", ""));

    assertThat(node.write(copy("a", "b").setBucket(PLAIN)).getMessage()).contains("countBlobs");
    assertThat(node.write(copy("inline", "b").setBucket(PLAIN)).getError()).isEqualTo(ErrorCode.OK);
    assertThat(node.write(countBlobs(false)).getError()).isEqualTo(ErrorCode.BUCKET_NOT_EMPTY);
    assertThat(node.write(countBlobs(true).setBucket(PLAIN)).getError())
        .isEqualTo(ErrorCode.BUCKET_NOT_EMPTY);
    assertThat(node.write(delete("b").setBucket(PLAIN).setReturnPrevious(true)).getError())
        .isEqualTo(ErrorCode.OK);
  }

  @Test
  void aCopyTestsBothEndsAndTakesNewMetadata() {
    node.write(put("a", "L"));
    Write.Builder copy = copy("a", "b");

    assertThat(node.write(copy("none", "b")).getError()).isEqualTo(ErrorCode.NO_SUCH_KEY);
    copy.getCopyBuilder().setFromBucket("none");
    assertThat(node.write(copy).getError()).isEqualTo(ErrorCode.NO_SUCH_BUCKET);
    copy.getCopyBuilder().clearFromBucket().setIfMatch("stale");
    assertThat(node.write(copy).getError()).isEqualTo(ErrorCode.PRECONDITION_FAILED);
    copy.getCopyBuilder()
        .setIfMatch("e")
        .setIfAbsent(true)
        .setStorageClass("GLACIER")
        .getDescriptionBuilder()
        .setContentType("a/b");
    assertThat(node.write(copy).getError()).isEqualTo(ErrorCode.OK);
    assertThat(node.write(copy).getError()).isEqualTo(ErrorCode.PRECONDITION_FAILED);
    assertThat(node.stat("b"))
        .extracting(
            ObjectRecord::getLocation, ObjectRecord::getStorageClass, ObjectRecord::getContentType)
        .containsExactly(utf8("L"), "GLACIER", "a/b");
  }

  @Test
  void theFirstCopyInABucketThatCountsNothingStopsOldCollectors() {
    node.write(put("a", "L").setBucket(PLAIN));
    readAsOldCollector(PLAIN);
    Batch.Builder move = Batch.newBuilder();
    move.addOpsBuilder().getCopyBuilder().setKey(utf8("a")).setTo(utf8("b"));
    move.addOpsBuilder().setDelete(delete("a").getDelete());
    node.write(Requests.write().setBucket(PLAIN).setBatch(move));

    assertThatThrownBy(() -> readAsOldCollector(PLAIN)).isInstanceOf(Changes.Refusal.class);
    readAsOldCollector(BUCKET);
    Write.Builder delete = delete("b").setBucket(PLAIN).setReturnPrevious(true);
    assertThat(node.write(delete).getCause()).isEqualTo(Cause.NEEDS_OBJECT_MODEL);
    assertThat(node.write(delete.setObjectModel(true)).getError()).isEqualTo(ErrorCode.OK);
    assertThat(freed()).isEmpty();
  }

  @Test
  void aBucketThatIsMadeAgainKeepsItsMarkEvenAfterARestore() {
    node.write(Requests.deleteBucket());
    node.write(Requests.deleteBucket().setBucket(PLAIN));
    Map<String, ByteString> backedUp = node.namespace.settings().ofData();
    node.restore(loader -> backedUp.forEach(loader::addSetting));
    node.write(Requests.createBucket());
    node.write(Requests.createBucket().setBucket(PLAIN));

    node.write(put("a", "L").setBucket(PLAIN));
    readAsOldCollector(PLAIN);
    node.write(put("a", "M"));
    assertThatThrownBy(() -> readAsOldCollector(BUCKET)).isInstanceOf(Changes.Refusal.class);
  }

  @Test
  void aTenantCannotHaveTheLocationOfAnotherBucketAnnouncedAsFree() {
    node.write(put("theirs", "L").setBucket(PLAIN));
    for (Write.Builder write : List.of(put("a", "L"), delete("a"))) {
      node.write(request(write).toBuilder().addCallerBuckets(BUCKET).build());
    }

    assertThat(freed()).isEmpty();
  }

  @Test
  void aCopyOntoItselfDisplacesNothing() throws IOException {
    node.write(put("a", "L").setBucket(PLAIN));
    node.write(put("b", "M").setBucket(PLAIN));
    Write.Builder alone = copy("a", "a").setBucket(PLAIN).setReturnPrevious(true);
    alone.getCopyBuilder().setFromBucket(PLAIN).setStorageClass("GLACIER");
    Write.Builder batch = Requests.write().setReturnPrevious(true);
    batch.getBatchBuilder().addOpsBuilder().setBucket(PLAIN).setCopy(alone.getCopy());
    batch.getBatchBuilder().getOpsBuilder(0).getCopyBuilder().clearFromBucket();
    batch.getBatchBuilder().addOpsBuilder().setBucket(PLAIN).setDelete(delete("b").getDelete());

    assertThat(displacedBy(alone)).containsExactly("");
    assertThat(displacedBy(batch)).containsExactly("", "M");
    node.write(put("a", "N"));
    node.write(put("a", "O").setBucket(OTHER));
    Write.Builder across = copy("a", "a").setBucket(OTHER).setObjectModel(true);
    assertThat(displacedBy(across.setReturnPrevious(true))).containsExactly("O");
  }

  @Test
  void aLoadThatLacksTheCountsIsRefused() {
    byte[] config = BucketConfig.newBuilder().setId(7).setCountBlobs(true).build().toByteArray();
    Consumer<Loader> records =
        loader -> {
          loader.add(BucketRecord.newBuilder().setName(BUCKET).setCreatedMs(1).build());
          loader.add(new Row(BucketConfigs.key(utf8(BUCKET)).bytes(), config));
          loader.add(new Row(BlobRows.markKey(utf8(BUCKET)).bytes(), BlobRows.mark()));
          Stream.of("a", "b")
              .forEach(key -> loader.add(utf8(BUCKET), put(key, "L").getPut().getRecord()));
        };
    assertThatThrownBy(() -> TestNode.with().restore(records)).hasMessageContaining("countBlobs");

    node.restore(
        records.andThen(
            loader ->
                loader.add(
                    new Row(
                        BlobRows.countKey(utf8("L")).bytes(), BlobRows.encodeCount(2, false)))));
    node.write(delete("a"));
    node.write(delete("b"));
    assertThat(freed()).containsExactly("bucket/b:L");
  }

  @Test
  void anOldSweepIsRefusedEvenWhereItWouldFindNoRecord() {
    for (boolean knows : List.of(false, true)) {
      Cause expected = knows ? Cause.NO_CAUSE : Cause.NEEDS_OBJECT_MODEL;
      Request open =
          Request.newBuilder().setOpenPin(OpenPin.newBuilder().setObjectModel(knows)).build();
      long pin = Requests.body(node.read(open), Pin.parser()).getPinId();
      ListObjects.Builder list = Requests.listOf("", "").setPinId(pin);
      Request.Builder scan =
          Request.newBuilder()
              .setScan(
                  Scan.newBuilder().setPinId(pin).setFullRecords(true).setKnowsOtherRows(true));

      assertThat(node.read(Requests.list(list)).getError()).isEqualTo(ErrorCode.OK);
      assertThat(node.read(Requests.list(list.setFullRecords(true))).getCause())
          .isEqualTo(expected);
      assertThat(node.read(Requests.list(list.setBucket(PLAIN))).getError())
          .isEqualTo(ErrorCode.OK);
      assertThat(node.read(scan.build()).getCause()).isEqualTo(expected);
      assertThat(node.read(scan.addCallerBuckets(PLAIN).build()).getError())
          .isEqualTo(ErrorCode.OK);
    }
  }

  private List<String> displacedBy(Write.Builder write) throws IOException {
    return WriteResult.parseFrom(node.write(write).getBody()).getPreviousList().stream()
        .map(previous -> previous.getRecord().getLocation().toStringUtf8())
        .toList();
  }

  private void readAsOldCollector(String bucket) {
    new Changes(0, ChangeFilter.limitedTo(List.of(bucket)), false)
        .add(1, 0, node.log.getLast().bytes());
  }

  private List<Change> changes() {
    return node.log.stream().flatMap(entry -> LoggedChanges.of(entry.bytes()).stream()).toList();
  }

  private List<String> freed() {
    return changes().stream()
        .flatMap(
            change ->
                change.getFreesList().stream()
                    .map(
                        blob ->
                            "%s/%s:%s"
                                .formatted(
                                    change.getBucket(),
                                    change.getKey().toStringUtf8(),
                                    blob.toStringUtf8())))
        .toList();
  }

  private static Write.Builder countBlobs(boolean counts) {
    return Requests.write().setUpdateBucket(UpdateBucket.newBuilder().setCountBlobs(counts));
  }

  private static Write.Builder put(String key, String location) {
    Write.Builder put = Requests.put(key, "e");
    put.getPutBuilder().getRecordBuilder().setLocation(utf8(location));
    return put;
  }

  private static Write.Builder copy(String key, String to) {
    return Requests.write()
        .setCopy(Copy.newBuilder().setFromBucket(BUCKET).setKey(utf8(key)).setTo(utf8(to)));
  }
}
