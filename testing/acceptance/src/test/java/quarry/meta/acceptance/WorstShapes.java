package quarry.meta.acceptance;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.AbortUpload;
import quarry.meta.protocol.wire.Admin;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.BeginMigration;
import quarry.meta.protocol.wire.BeginUpload;
import quarry.meta.protocol.wire.Bootstrap;
import quarry.meta.protocol.wire.ClosePin;
import quarry.meta.protocol.wire.CloseSession;
import quarry.meta.protocol.wire.CompleteUpload;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.DeleteBucket;
import quarry.meta.protocol.wire.Discover;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.FinishMigration;
import quarry.meta.protocol.wire.GetStatus;
import quarry.meta.protocol.wire.ListBuckets;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ListParts;
import quarry.meta.protocol.wire.ListUploads;
import quarry.meta.protocol.wire.ListVersions;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.OpenPin;
import quarry.meta.protocol.wire.OpenSession;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.Patch;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.PutPart;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.ReadIndex;
import quarry.meta.protocol.wire.ReadKeyRanges;
import quarry.meta.protocol.wire.ReadTombstones;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.StatBucket;
import quarry.meta.protocol.wire.StatMany;
import quarry.meta.protocol.wire.StatVersion;
import quarry.meta.protocol.wire.Summarize;
import quarry.meta.protocol.wire.UpdateBucket;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteResult;

/**
 * Data that makes requests grow, and for each operation the requests that grow most on it. The
 * switches have no default, so a new operation or kind of write does not compile without its shape.
 */
final class WorstShapes {
  /** The largest records, and the most uploads and parts on a page. */
  static final String FULL = "full";

  /** Empty objects under one long prefix: small in the store, and large in a reply. */
  static final String NAMES = "names";

  private static final int BUCKETS = 40_000;
  private static final int REMOVED_BUCKETS = 1000;
  private static final int AT_ONCE = 500;

  private final SplittableRandom random = new SplittableRandom(1);
  private final ObjectRecord large =
      ObjectRecord.newBuilder()
          .setEtag("e".repeat(Limits.ETAG_BYTES))
          .setLocation(bytes(Limits.LOCATION_BYTES))
          .setAttributes(bytes(Limits.ATTRIBUTES_BYTES))
          .addUserMetadata(MetadataEntry.newBuilder().setName("m").setValue("v".repeat(2000)))
          .build();
  final long uploadId;
  private final long beforeHeavyEntry;

  /** Writes the data. */
  WorstShapes(NativeSocket leader) throws IOException {
    writeAll(leader, 2, i -> create(i == 0 ? FULL : NAMES));
    writeAll(leader, 1, _ -> write(FULL).setUpdateBucket(settings()));
    writeAll(leader, BUCKETS, i -> create(bucket(i)));
    writeAll(
        leader, BUCKETS, i -> write(bucket(i)).setPut(put(empty(0).setKey(copyFromUtf8("k")))));
    writeAll(
        leader,
        REMOVED_BUCKETS,
        i -> write(bucket(i)).setDelete(Delete.newBuilder().setKey(copyFromUtf8("k"))));
    writeAll(
        leader,
        REMOVED_BUCKETS,
        i -> write(bucket(i)).setDeleteBucket(DeleteBucket.getDefaultInstance()));
    writeAll(leader, 1, _ -> batch(NAMES, i -> BatchOp.newBuilder().setPut(put(empty(i)))));
    writeAll(leader, Limits.PAGE_KEYS, i -> write(FULL).setBeginUpload(begin(i)));
    Reply begun = leader.ask(request(write(FULL).setBeginUpload(begin(0))));
    uploadId = WriteResult.parseFrom(begun.getBody()).getVersion();
    writeAll(leader, Limits.PAGE_KEYS, i -> write(FULL).setPutPart(putPart(i)));
    beforeHeavyEntry = writeAll(leader, 1, _ -> fullBatch()) - 1;
  }

  /** Each shape gives a request for any number. */
  List<IntFunction<Request.Builder>> of(Request.OperationCase operation, long pin) {
    List<ByteString> keys =
        IntStream.range(0, Limits.BATCH_KEYS).mapToObj(WorstShapes::key).toList();
    return switch (operation) {
      case STAT -> List.of(i -> ask().setStat(Stat.newBuilder().setBucket(FULL).setKey(key(i))));
      case STAT_MANY ->
          List.of(_ -> ask().setStatMany(StatMany.newBuilder().setBucket(FULL).addAllKeys(keys)));
      case READ_TOMBSTONES ->
          List.of(
              _ ->
                  ask()
                      .setReadTombstones(
                          ReadTombstones.newBuilder().setBucket(FULL).addAllKeys(keys)));
      case STAT_BUCKET ->
          List.of(
              _ -> ask().setStatBucket(StatBucket.newBuilder().setBucket(FULL).setDetails(true)));
      case LIST_OBJECTS ->
          List.of(
              _ -> ask().setListObjects(list(NAMES)),
              _ -> ask().setListObjects(list(NAMES).setPinId(pin)),
              _ -> ask().setListObjects(list(NAMES).setGlob(copyFromUtf8("*"))),
              _ -> ask().setListObjects(list(FULL).setFullRecords(true)));
      case STAT_VERSION ->
          List.of(
              i -> ask().setStatVersion(StatVersion.newBuilder().setBucket(FULL).setKey(key(i))));
      case LIST_VERSIONS ->
          List.of(
              _ -> ask().setListVersions(ListVersions.newBuilder().setBucket(NAMES)),
              _ ->
                  ask()
                      .setListVersions(
                          ListVersions.newBuilder().setBucket(FULL).setFullRecords(true)));
      case LIST_UPLOADS ->
          List.of(_ -> ask().setListUploads(ListUploads.newBuilder().setBucket(FULL)));
      case LIST_PARTS ->
          List.of(
              _ ->
                  ask()
                      .setListParts(
                          ListParts.newBuilder()
                              .setBucket(FULL)
                              .setKey(key(0))
                              .setUploadId(uploadId)));
      case SUMMARIZE -> List.of(_ -> ask().setSummarize(Summarize.newBuilder().setBucket(FULL)));
      case LIST_BUCKETS ->
          List.of(
              _ -> ask().setListBuckets(ListBuckets.newBuilder().setMaxBuckets(-1)),
              _ -> ask().setListBuckets(ListBuckets.newBuilder().setDetails(true)),
              _ ->
                  ask()
                      .setListBuckets(
                          ListBuckets.newBuilder()
                              .setDetails(true)
                              .setMaxBuckets(10)
                              .setPinId(pin)));
      case SCAN ->
          List.of(_ -> ask().setScan(Scan.newBuilder().setFullRecords(true).setMaxBytes(-1)));
      case READ_CHANGES ->
          List.of(
              _ -> ask().setReadChanges(ReadChanges.newBuilder().setAfterIndex(beforeHeavyEntry)));
      case READ_KEY_RANGES ->
          List.of(_ -> ask().setReadKeyRanges(ReadKeyRanges.getDefaultInstance()));
      case OPEN_PIN ->
          List.of(
              _ -> ask().setOpenPin(OpenPin.newBuilder().setLeaseMs(1)),
              _ -> ask().setOpenPin(OpenPin.newBuilder().setLeaseMs(1).setRanges(-1)),
              _ ->
                  ask()
                      .setOpenPin(
                          OpenPin.newBuilder().setLeaseMs(1).setRanges(-1).setBucket(NAMES)));
      case CLOSE_PIN -> List.of(i -> ask().setClosePin(ClosePin.newBuilder().setPinId(i + 1)));
      case READ_INDEX -> List.of(_ -> ask().setReadIndex(ReadIndex.getDefaultInstance()));
      case GET_STATUS -> List.of(_ -> ask().setGetStatus(GetStatus.newBuilder().setTree(true)));
      case DISCOVER -> List.of(_ -> ask().setDiscover(Discover.getDefaultInstance()));
      case ADMIN ->
          List.of(i -> ask().setAdmin(Admin.newBuilder().setAddStorageClass("CLASS_" + i)));
      case BOOTSTRAP -> List.of(_ -> ask().setBootstrap(Bootstrap.getDefaultInstance()));
      case WRITE -> List.of(_ -> request(fullBatch().setReturnPrevious(true)));
      case OPERATION_NOT_SET -> List.of(_ -> ask());
    };
  }

  IntFunction<Write.Builder> of(Write.KindCase kind) {
    return switch (kind) {
      case PUT -> i -> write(FULL).setReturnPrevious(true).setPut(put(full(i)));
      case DELETE ->
          i -> write(NAMES).setReturnPrevious(true).setDelete(Delete.newBuilder().setKey(key(i)));
      case RENAME ->
          i ->
              write(FULL)
                  .setReturnPrevious(true)
                  .setRename(Rename.newBuilder().setKey(key(i)).setTo(key(i + 1)));
      case PATCH ->
          i ->
              write(FULL)
                  .setReturnPrevious(true)
                  .setPatch(Patch.newBuilder().setKey(key(i)).setAttributes(large.getAttributes()));
      case COPY ->
          i ->
              write(NAMES)
                  .setCopy(Copy.newBuilder().setFromBucket(FULL).setKey(key(i)).setTo(key(i)));
      case BATCH ->
          _ ->
              batch(
                  NAMES,
                  i ->
                      BatchOp.newBuilder()
                          .setCopy(
                              Copy.newBuilder()
                                  .setFromBucket(FULL)
                                  .setKey(key(i))
                                  .setTo(copyFromUtf8("" + i))));
      case CREATE_BUCKET ->
          i ->
              write(bucket(BUCKETS + i))
                  .setCreateBucket(CreateBucket.newBuilder().setInitial(settings()));
      case UPDATE_BUCKET -> i -> write(bucket(BUCKETS - 1 - i)).setUpdateBucket(settings());
      case DELETE_BUCKET ->
          i -> write(bucket(BUCKETS + i)).setDeleteBucket(DeleteBucket.getDefaultInstance());
      case OPEN_SESSION -> _ -> Write.newBuilder().setOpenSession(OpenSession.getDefaultInstance());
      case CLOSE_SESSION ->
          i -> Write.newBuilder().setCloseSession(CloseSession.newBuilder().setSession(i + 1));
      case BEGIN_MIGRATION ->
          i ->
              write(bucket(BUCKETS - 1 - i)).setBeginMigration(BeginMigration.getDefaultInstance());
      case FINISH_MIGRATION ->
          i ->
              write(bucket(BUCKETS - 1 - i))
                  .setFinishMigration(FinishMigration.getDefaultInstance());
      case BEGIN_UPLOAD -> i -> write(FULL).setBeginUpload(begin(i));
      case PUT_PART -> i -> write(FULL).setPutPart(putPart(i));
      case COMPLETE_UPLOAD -> _ -> write(FULL).setCompleteUpload(completionWithAWrongLastPart());
      case ABORT_UPLOAD ->
          _ ->
              write(FULL)
                  .setAbortUpload(AbortUpload.newBuilder().setKey(key(0)).setUploadId(uploadId));
      case KIND_NOT_SET -> _ -> write(FULL);
    };
  }

  static Request.Builder request(Write.Builder write) {
    return ask().setWrite(write);
  }

  /** Returns the index of the last. */
  private static long writeAll(NativeSocket leader, int count, IntFunction<Write.Builder> writes)
      throws IOException {
    long index = 0;
    for (int from = 0; from < count; from += AT_ONCE) {
      List<Integer> left = IntStream.range(from, Math.min(count, from + AT_ONCE)).boxed().toList();
      while (!left.isEmpty()) {
        leader.send(
            left.stream()
                .map(i -> request(writes.apply(i)).setId(i + 1).build())
                .toArray(Request[]::new));
        List<Integer> refused = new ArrayList<>();
        for (int i = 0; i < left.size(); i++) {
          Reply reply = leader.receive();
          assertThat(reply.getError())
              .as(reply.getMessage())
              .isIn(ErrorCode.OK, ErrorCode.UNAVAILABLE);
          if (reply.getError() == ErrorCode.UNAVAILABLE) {
            refused.add((int) reply.getId() - 1);
          }
          index = Math.max(index, reply.getIndex());
        }
        left = refused;
      }
    }
    return index;
  }

  /** It reads every part before it fails, and so can be sent again. */
  private CompleteUpload.Builder completionWithAWrongLastPart() {
    CompleteUpload.Builder complete =
        CompleteUpload.newBuilder().setKey(key(0)).setUploadId(uploadId).setEtag("e");
    for (int number = 1; number <= Limits.PAGE_KEYS; number++) {
      complete.addPartsBuilder().setNumber(number).setEtag(number < Limits.PAGE_KEYS ? "p" : "x");
    }
    return complete;
  }

  /** Its entry is as large on the wire as it is once decoded. */
  Write.Builder incompressibleBatch() {
    return batch(NAMES, i -> BatchOp.newBuilder().setPut(put(incompressible(i))));
  }

  private ObjectRecord.Builder incompressible(int number) {
    String text = new String(random.ints(2000, 'A', 'z').toArray(), 0, 2000);
    return empty(number)
        .setKey(copyFromUtf8("h").concat(key(number).substring(1)))
        .setEtag(text.substring(0, Limits.ETAG_BYTES))
        .setSize(Limits.INLINE_BODY_BYTES)
        .setBody(bytes(Limits.INLINE_BODY_BYTES))
        .setLocation(bytes(Limits.LOCATION_BYTES))
        .addUserMetadata(MetadataEntry.newBuilder().setName("m").setValue(text));
  }

  private Write.Builder fullBatch() {
    return batch(FULL, i -> BatchOp.newBuilder().setPut(put(full(i))));
  }

  private ObjectRecord.Builder full(int number) {
    return large.toBuilder().setKey(key(number));
  }

  private BeginUpload.Builder begin(int number) {
    return BeginUpload.newBuilder().setRecord(full(number).clearEtag().clearLocation());
  }

  private PutPart.Builder putPart(int number) {
    Part.Builder part =
        Part.newBuilder().setNumber(number % Limits.PAGE_KEYS + 1).setSize(1).setEtag("p");
    return PutPart.newBuilder()
        .setKey(key(0))
        .setUploadId(uploadId)
        .setPart(part.setLocation(large.getLocation()));
  }

  private UpdateBucket.Builder settings() {
    return UpdateBucket.newBuilder().putSettings("policy", bytes(Limits.BUCKET_SETTINGS_BYTES - 8));
  }

  private ByteString bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }

  private static Write.Builder batch(String bucket, IntFunction<BatchOp.Builder> op) {
    Batch.Builder batch = Batch.newBuilder();
    IntStream.range(0, Limits.BATCH_KEYS).mapToObj(op).forEach(batch::addOps);
    return write(bucket).setBatch(batch);
  }

  private static ObjectRecord.Builder empty(int number) {
    return ObjectRecord.newBuilder().setKey(key(number)).setEtag("e");
  }

  private static Put.Builder put(ObjectRecord.Builder record) {
    return Put.newBuilder().setRecord(record);
  }

  private static ListObjects.Builder list(String bucket) {
    return ListObjects.newBuilder().setBucket(bucket);
  }

  private static Write.Builder create(String bucket) {
    return write(bucket).setCreateBucket(CreateBucket.getDefaultInstance());
  }

  private static Write.Builder write(String bucket) {
    return Write.newBuilder().setBucket(bucket);
  }

  private static Request.Builder ask() {
    return Request.newBuilder();
  }

  private static String bucket(int number) {
    return "b".repeat(Limits.BUCKET_BYTES - 6) + (100_000 + number);
  }

  static ByteString key(int number) {
    return copyFromUtf8("k".repeat(Limits.KEY_BYTES - 4) + (1000 + number % Limits.BATCH_KEYS));
  }
}
