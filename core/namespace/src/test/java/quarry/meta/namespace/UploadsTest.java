package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.BUCKET;
import static quarry.meta.namespace.Requests.delete;
import static quarry.meta.namespace.Requests.request;
import static quarry.meta.namespace.Requests.utf8;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.AbortUpload;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.BucketTotals;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.CompleteUpload;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListParts;
import quarry.meta.protocol.wire.ListUploads;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.PutPart;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.ScanPage;
import quarry.meta.protocol.wire.StatBucket;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.UploadPage;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/** Multipart uploads: their parts, their bytes, and the removal of parts that nothing holds. */
class UploadsTest {
  private final TestNode node = TestNode.with().callingAsStore();

  UploadsTest() {
    node.write(Requests.write().setUpdateBucket(UpdateBucket.newBuilder().setCountBlobs(true)));
  }

  @Test
  void aBatchAcrossBucketsCountsOnlyThePartsThatAnObjectUses() {
    node.write(Requests.createBucket().setBucket("other"));
    long id = begin("k");
    Part last = part(Limits.PARTS, "last");
    node.write(putPart("k", id, part(1, "unused")));
    node.write(putPart("k", id, last));
    node.write(complete("k", id, List.of(last)));
    Write.Builder write = Requests.write();
    write.getBatchBuilder().addOpsBuilder().getDeleteBuilder().setKey(utf8("k"));
    ObjectRecord.Builder elsewhere =
        write
            .getBatchBuilder()
            .addOpsBuilder()
            .setBucket("other")
            .getPutBuilder()
            .getRecordBuilder();

    elsewhere.setKey(utf8("n")).setEtag("e").setLocation(last.getLocation());
    assertThat(node.write(write).getMessage()).contains("collector would free it");
    elsewhere.setLocation(utf8("unrelated"));
    assertThat(node.write(write).getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void aShortDiskLetsARenameReplaceAMultipartObject() {
    String key = "k".repeat(200);
    long id = begin(key);
    node.write(complete(key, id, putParts(key, id, 2)));
    node.write(Requests.write().setPut(Requests.putOf("small", "e")));
    node.spaceProblem = "the disk is full";
    Write.Builder rename = Requests.write();
    rename.getRenameBuilder().setKey(utf8("small")).setTo(utf8(key));

    assertThat(node.write(rename).getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void tenThousandPartsCompleteWithoutBeingReadAndAreFreedInStepsAcrossLeaders() {
    long id = begin("k");
    List<Part> parts = putParts("k", id, Limits.PARTS);
    assertThat(Requests.names(node.list(Requests.listOf("", "")))).isEmpty();
    assertThat(totals()).isEqualTo("0 objects, 100000 bytes");

    CompletableFuture<Reply> done = node.submit(request(complete("k", id, parts)));
    assertThat(node.reads).as("the upload, the object and two rows of its own").hasSizeLessThan(5);
    node.finishReads();
    assertThat(node.commitOne() && done.isDone()).as("one round of reads, and one entry").isTrue();
    node.settle();
    assertThat(totals()).isEqualTo("1 objects, 100000 bytes");
    assertThat(parts(ListParts.newBuilder().setFromByte(99_985).setToByte(99_991)).getPartsList())
        .extracting(Part::getOffset)
        .containsExactly(99_980L, 99_990L);

    node.submit(request(delete("k")));
    for (int turn = 0; turn < 400; turn++) {
      node.finishReads();
      node.commitOne();
      node.apply(1);
      runScans();
      if (turn % 40 == 39) {
        node.crashAndLead(turn % 3);
      }
    }
    drain();
    assertThat(freed())
        .containsExactlyElementsOf(parts.stream().map(UploadsTest::location).toList());
    assertThat(changes()).allMatch(change -> change.getFreesCount() <= 128);
    assertThat(node.write(Requests.deleteBucket()).getError()).isEqualTo(ErrorCode.OK);
    assertThat(node.namespace.totals().digest()).as("no row is left").isZero();
  }

  @Test
  void replacedAndUnusedPartsAreFreedAndCopiesKeepTheRest() {
    long id = begin("k");
    List<Part> parts = putParts("k", id, 3);
    Part second = part(2, "again");
    node.write(putPart("k", id, second));
    node.write(putPart("k", id, second));
    assertThat(freed()).containsExactly("at-e2");

    assertThat(node.write(complete("k", id, parts)).getError()).isEqualTo(ErrorCode.INVALID_PART);
    assertThat(node.write(complete("k", id, parts.subList(1, 2))).getError())
        .isEqualTo(ErrorCode.INVALID_PART);
    node.write(complete("k", id, List.of(second, parts.get(2))));
    assertThat(node.write(putPart("k", id, part(4, "late"))).getError())
        .isEqualTo(ErrorCode.NO_SUCH_UPLOAD);
    assertThat(parts(ListParts.newBuilder()).getPartsList())
        .containsExactly(second, parts.get(2).toBuilder().setOffset(10).build());
    assertThat(totals()).isEqualTo("1 objects, 20 bytes");

    node.write(Requests.write().setCopy(Copy.newBuilder().setKey(utf8("k")).setTo(utf8("copy"))));
    node.write(delete("k"));
    drain();
    assertThat(freed()).containsExactly("at-e2", "at-e1");
    node.write(Requests.put("copy", "e"));
    drain();
    assertThat(freed()).containsExactly("at-e2", "at-e1", "at-again", "at-e3");
  }

  @Test
  void anOpenUploadHoldsItsBucketAndItsQuotaUntilItIsAborted() {
    node.write(Requests.write().setUpdateBucket(UpdateBucket.newBuilder().setQuotaBytes(25)));
    long id = begin("k");
    List<Part> parts = putParts("k", id, 2);
    Write.Builder complete = complete("k", id, parts);
    complete.getCompleteUploadBuilder().setIfExists(true);

    assertThat(node.write(putPart("k", id, part(3, "e3"))).getCause())
        .isEqualTo(Cause.QUOTA_EXCEEDED);
    assertThat(node.write(complete).getError()).isEqualTo(ErrorCode.NO_SUCH_KEY);
    assertThat(node.write(putPart("other", id, part(1, "e"))).getError())
        .isEqualTo(ErrorCode.NO_SUCH_UPLOAD);
    assertThat(node.write(Requests.deleteBucket()).getError())
        .isEqualTo(ErrorCode.BUCKET_NOT_EMPTY);
    node.submit(
        request(
            Requests.write()
                .setAbortUpload(AbortUpload.newBuilder().setKey(utf8("k")).setUploadId(id))));
    assertThat(node.write(Requests.deleteBucket()).getError()).isEqualTo(ErrorCode.OK);
    drain();
    assertThat(freed()).containsExactly("at-e1", "at-e2");
  }

  @Test
  void aPutTakesListedPartsOrKeepsItsOwnButNobodyElses() {
    Write.Builder put = Requests.put("k", "e");
    put.getPutBuilder()
        .getRecordBuilder()
        .setSize(20)
        .addPartList(part(1, "e1"))
        .addPartList(part(7, "e7"));
    node.write(put);
    ObjectRecord.Builder stored =
        node.stat("k").toBuilder().setKey(utf8("k")).setStorageClass("GLACIER");
    node.write(Requests.write().setPut(Put.newBuilder().setRecord(stored)));
    node.write(
        Requests.write()
            .setPut(Put.newBuilder().setRecord(stored.clone().clearUploadId().clearPartCount())));
    drain();

    assertThat(freed()).isEmpty();
    assertThat(parts(ListParts.newBuilder().setMaxParts(1)).getTruncated()).isTrue();
    assertThat(
            node.write(
                    Requests.write()
                        .setPut(Put.newBuilder().setRecord(stored.setKey(utf8("thief")))))
                .getError())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
    node.write(delete("k"));
    drain();
    assertThat(freed()).containsExactly("at-e1", "at-e7");
  }

  @Test
  void listingsAndScansGiveEachUploadOnceInTheOrderOfKeys() {
    List<String> keys = List.of("a", "a", "a\0", "a\0b", "a\1", "b", "é");
    Stream.of(6, 3, 0, 5, 2, 1, 4).forEach(i -> begin(keys.get(i)));
    Stream.of("a", "a0", "c").forEach(key -> node.write(Requests.put(key, "e")));

    List<ObjectRecord> listed = new ArrayList<>();
    ListUploads.Builder list = ListUploads.newBuilder().setBucket(BUCKET).setMaxUploads(2);
    do {
      UploadPage page =
          Requests.body(
              node.read(Request.newBuilder().setListUploads(list).build()), UploadPage.parser());
      listed.addAll(page.getUploadsList());
      list.setContinuationToken(page.getContinuationToken());
    } while (!list.getContinuationToken().isEmpty());
    assertThat(listed).extracting(upload -> upload.getKey().toStringUtf8()).isEqualTo(keys);

    List<ObjectRecord> scanned = new ArrayList<>();
    int objects = 0;
    Scan.Builder scan = Scan.newBuilder().setMaxBytes(1);
    do {
      ScanPage page =
          Requests.body(node.read(Request.newBuilder().setScan(scan).build()), ScanPage.parser());
      page.getUploadsList().forEach(run -> scanned.addAll(run.getObjectsList()));
      objects += page.getBucketsList().stream().mapToInt(BucketObjects::getObjectsCount).sum();
      scan.setFrom(page.getNext());
    } while (!scan.getFrom().isEmpty());
    assertThat(scanned).extracting(upload -> upload.getKey().toStringUtf8()).isEqualTo(keys);
    assertThat(objects).isEqualTo(3);
  }

  private long begin(String key) {
    Write.Builder write = Requests.write();
    write.getBeginUploadBuilder().getRecordBuilder().setKey(utf8(key));
    return Requests.body(node.write(write), WriteResult.parser()).getVersion();
  }

  private List<Part> putParts(String key, long id, int count) {
    List<Part> parts =
        IntStream.rangeClosed(1, count).mapToObj(number -> part(number, "e" + number)).toList();
    parts.forEach(part -> node.submit(request(putPart(key, id, part))));
    node.settle();
    return parts;
  }

  private void runScans() {
    while (!node.scans.isEmpty()) {
      node.scans.removeFirst().run();
    }
  }

  private void drain() {
    int entries;
    do {
      entries = node.log.size();
      runScans();
      node.settle();
    } while (node.log.size() > entries || !node.scans.isEmpty());
  }

  private PartPage parts(ListParts.Builder list) {
    return Requests.body(
        node.read(
            Request.newBuilder().setListParts(list.setBucket(BUCKET).setKey(utf8("k"))).build()),
        PartPage.parser());
  }

  private String totals() {
    Request stat =
        Request.newBuilder()
            .setStatBucket(StatBucket.newBuilder().setBucket(BUCKET).setDetails(true))
            .build();
    BucketTotals totals = Requests.body(node.read(stat), BucketRecord.parser()).getTotals();
    return totals.getObjects()
        + " objects, "
        + new BigInteger(1, totals.getBytes().toByteArray())
        + " bytes";
  }

  private List<Change> changes() {
    return node.log.stream().flatMap(entry -> LoggedChanges.of(entry.bytes()).stream()).toList();
  }

  private List<String> freed() {
    return changes().stream()
        .flatMap(change -> change.getFreesList().stream())
        .map(ByteString::toStringUtf8)
        .toList();
  }

  private static String location(Part part) {
    return part.getLocation().toStringUtf8();
  }

  private static Part part(int number, String etag) {
    return Part.newBuilder()
        .setNumber(number)
        .setSize(10)
        .setEtag(etag)
        .setLocation(utf8("at-" + etag))
        .build();
  }

  private static Write.Builder putPart(String key, long id, Part part) {
    return Requests.write()
        .setPutPart(PutPart.newBuilder().setKey(utf8(key)).setUploadId(id).setPart(part));
  }

  private static Write.Builder complete(String key, long id, List<Part> parts) {
    return Requests.write()
        .setCompleteUpload(
            CompleteUpload.newBuilder()
                .setKey(utf8(key))
                .setUploadId(id)
                .setEtag("whole")
                .addAllParts(parts));
  }
}
