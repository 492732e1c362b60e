package quarry.meta.simulation.load;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import quarry.meta.namespace.codec.Payload;
import quarry.meta.namespace.write.PendingWrite;
import quarry.meta.protocol.ChangeKinds;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.BirthToken;
import quarry.meta.protocol.wire.Check;
import quarry.meta.protocol.wire.Copy;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.DeleteBucket;
import quarry.meta.protocol.wire.ListBuckets;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.OpenPin;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.Patch;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.ReadIndex;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.Stat;
import quarry.meta.protocol.wire.StatMany;
import quarry.meta.protocol.wire.Versioning;
import quarry.meta.protocol.wire.Write;
import quarry.meta.simulation.check.History;
import quarry.meta.simulation.check.ModelUploads;
import quarry.meta.simulation.world.Dice;

/** Makes requests on a few keys, so that they conflict. Each put has its own etag and size. */
public final class Requests {
  public static final String BUCKET = "main";
  private static final String PASSING_BUCKET = "passing";

  /** It has owners and quotas. */
  private static final String LIMITED_BUCKET = "limited";

  /** It counts blobs too. None of its keys begins with another. */
  private static final String VERSIONED_BUCKET = "versioned";

  /** They count blobs. */
  private static final List<String> COUNTING_BUCKETS = List.of("counts-a", "counts-b");

  /** Deletes of keys that never exist: enough that other writes may pass the batch. */
  private static final List<BatchOp> BULK_PADDING =
      IntStream.range(0, PendingWrite.MIN_BULK_KEYS)
          .mapToObj(i -> Delete.newBuilder().setKey(bytes("absent" + i)))
          .map(delete -> BatchOp.newBuilder().setDelete(delete).build())
          .toList();

  private final Dice dice;
  private final int keys;
  private long puts;
  private long reads;

  /** By key: the last etag that was sent, and so one that an {@code ifMatch} might match. */
  private final Map<ByteString, String> lastEtags = new HashMap<>();

  public Requests(Dice dice) {
    this.dice = dice;
    this.keys = dice.between(2, 10);
  }

  public static Request createBucket() {
    return request(
        Write.newBuilder().setBucket(BUCKET).setCreateBucket(CreateBucket.getDefaultInstance()));
  }

  /** A batch that changes nothing, and is large enough that other writes may pass it. */
  public static Request bulk() {
    return request(
        Write.newBuilder().setBucket(BUCKET).setBatch(Batch.newBuilder().addAllOps(BULK_PADDING)));
  }

  /** A default read of everything in the main bucket. */
  public static Request list() {
    return Request.newBuilder().setListObjects(ListObjects.newBuilder().setBucket(BUCKET)).build();
  }

  public Request stat() {
    return Request.newBuilder().setStat(Stat.newBuilder().setBucket(BUCKET).setKey(key())).build();
  }

  /** Its reply can outgrow a connection's allowance. */
  Request largeStatMany() {
    List<ByteString> many = Collections.nCopies((int) dice.scale(30, 1000), key());
    return Request.newBuilder()
        .setStatMany(StatMany.newBuilder().setBucket(BUCKET).addAllKeys(many))
        .build();
  }

  public Request plainPut() {
    return request(Write.newBuilder().setBucket(BUCKET).setPut(put(key(), false)));
  }

  /** A write that the history's format level allows, with versions from its newest state. */
  Request anyWrite(History history) {
    History.Contents objects = history.contentsAt(history.lastIndex());
    if (history.isAtFourthLevel() && dice.chance(0.2)) {
      return request(withBirthToken(onVersions(objects), history).setObjectModel(true));
    } else if (history.isAtThirdLevel() && dice.chance(0.4)) {
      return request(withBirthToken(onSharedBlobs(objects), history).setObjectModel(true));
    }
    boolean isLimited = history.isAtThirdLevel() && dice.chance(0.3);
    Write.Builder write = isLimited ? onLimitedBucket(objects) : anyFirstLevelWrite();
    if (history.isAtSecondLevel() && !isLimited) {
      addSecondLevel(write, objects);
    }
    return request(write).toBuilder().setCaller(dice.pick(List.of("", "ann", "bob"))).build();
  }

  /** No simulation lasts until the first generation of answers has expired. */
  private static Write.Builder withBirthToken(Write.Builder write, History history) {
    BirthToken.Builder birth =
        BirthToken.newBuilder().setHistoryId(history.membership().getHistory().getId());
    if (write.hasPut()) {
      write.getPutBuilder().setBirth(birth);
    } else if (write.hasPutPart()) {
      write.getPutPartBuilder().setBirth(birth);
    }
    return write;
  }

  private void addSecondLevel(Write.Builder write, History.Contents objects) {
    if (write.hasBatch() && dice.chance(0.5)) {
      write
          .getBatchBuilder()
          .addOpsBuilder()
          .getRenameBuilder()
          .setKey(bytes("renamed"))
          .setTo(bytes("moved"));
    } else if (write.hasPut() && !write.getPut().getIfAbsent() && dice.chance(0.3)) {
      ByteString key = write.getPut().getRecord().getKey();
      write.getPutBuilder().setIfVersion(objects.get(write.getBucket(), key).getVersion());
    } else if (write.hasRename() && dice.chance(0.3)) {
      write
          .getRenameBuilder()
          .setIfVersion(objects.get(BUCKET, write.getRename().getKey()).getVersion());
    }
    write.setReturnPrevious(!Writes.operations(write.build()).isEmpty() && dice.chance(0.5));
  }

  private Write.Builder anyFirstLevelWrite() {
    Write.Builder write = Write.newBuilder().setBucket(BUCKET);
    switch (dice.between(0, 11)) {
      case 0, 1 -> write.setDelete(Delete.newBuilder().setKey(key()));
      case 2 -> write.setRename(Rename.newBuilder().setKey(key()).setTo(bytes("renamed")));
      case 3 -> {
        int first = dice.between(1, keys - 1);
        write.setBatch(
            Batch.newBuilder()
                .addOps(BatchOp.newBuilder().setPut(put(bytes("k" + first), false)))
                .addOps(BatchOp.newBuilder().setPut(put(bytes("k" + (first + 1)), true)))
                .addAllOps(puts % 2 == 0 ? BULK_PADDING : List.of()));
      }
      case 4 -> onPassingBucket(write.setBucket(PASSING_BUCKET));
      default -> write.setPut(put(key(), dice.chance(0.5)));
    }
    return write;
  }

  /** A read of any kind, default or bounded-stale, for a session that has seen an index. */
  Request anyRead(long sessionIndex) {
    Request.Builder read = Request.newBuilder();
    switch (dice.between(0, 20)) {
      case 20 ->
          read.getListVersionsBuilder()
              .setBucket(VERSIONED_BUCKET)
              .setPrefix(bytes(dice.pick(List.of("blob", "blob", "whole", "copy1"))));
      case 18 -> read.getListUploadsBuilder().setBucket(dice.pick(COUNTING_BUCKETS));
      case 19 ->
          read.getListPartsBuilder()
              .setBucket(dice.pick(COUNTING_BUCKETS))
              .setKey(bytes(dice.pick(List.of("whole", "copy1"))));
      case 0 -> read.setStatMany(StatMany.newBuilder().setBucket(BUCKET).addKeys(key()));
      case 1, 11 ->
          read.getStatBucketBuilder()
              .setBucket(
                  dice.pick(
                      List.of(
                          BUCKET,
                          PASSING_BUCKET,
                          LIMITED_BUCKET,
                          COUNTING_BUCKETS.getFirst(),
                          VERSIONED_BUCKET)))
              .setDetails(true);
      case 2 -> read.setListBuckets(ListBuckets.getDefaultInstance());
      case 3 -> read.setReadIndex(ReadIndex.getDefaultInstance());
      case 4 -> read.setOpenPin(OpenPin.newBuilder().setLeaseMs(1));
      case 5 -> read.setScan(Scan.getDefaultInstance());
      case 6, 7 ->
          read.setReadChanges(
              ReadChanges.newBuilder()
                  .setObjectModel(reads % 4 < 2)
                  .addAllKnownKinds(ChangeKinds.OF_FOURTH_LEVEL)
                  .setAfterIndex(Math.max(0, sessionIndex - dice.between(0, 3)))
                  .setWaitMs(dice.chance(0.5) ? 0 : 1000));
      case 8, 9, 10 -> read.mergeFrom(list());
      default -> read.mergeFrom(stat());
    }
    if (++reads % 3 == 0) {
      narrow(read);
    }
    if (dice.chance(0.4)) {
      read.setMaxStalenessMs((int) dice.scale(1, 8_000));
      read.setMinIndex(dice.chance(0.5) ? sessionIndex : 0);
    }
    return read.build();
  }

  /** Turns a read into its counterpart for one prefix, if it has one. */
  private void narrow(Request.Builder read) {
    switch (read.getOperationCase()) {
      case SCAN -> read.getSummarizeBuilder().setBucket(BUCKET);
      case OPEN_PIN -> read.getOpenPinBuilder().setBucket(BUCKET).setRanges(3);
      case LIST_OBJECTS -> read.getListObjectsBuilder().setGlob(bytes("k[2-5]"));
      case READ_CHANGES ->
          read.getReadChangesBuilder()
              .setBucket(reads % 2 == 0 ? BUCKET : PASSING_BUCKET)
              .setPrefix(bytes(reads % 2 == 0 ? "k1" : ""));
      default -> {}
    }
  }

  private Write.Builder onLimitedBucket(History.Contents objects) {
    Write.Builder write = Write.newBuilder().setBucket(LIMITED_BUCKET);
    if (!objects.buckets().contains(LIMITED_BUCKET)) {
      return write.setCreateBucket(CreateBucket.getDefaultInstance());
    }
    ByteString key = bytes("q" + dice.between(1, 3));
    switch (dice.between(0, 14)) {
      case 0 -> write.getUpdateBucketBuilder().setQuotaObjects(dice.between(-1, 2));
      case 1 -> write.getUpdateBucketBuilder().setQuotaBytes(dice.between(0, 3) * puts * puts - 1);
      case 2 ->
          write
              .setBucket(dice.pick(List.of(BUCKET, PASSING_BUCKET, LIMITED_BUCKET)))
              .getUpdateBucketBuilder()
              .setOwner(dice.pick(List.of("", "ann", "bob")));
      case 3 -> write.setDeleteBucket(DeleteBucket.getDefaultInstance());
      case 4, 5 -> write.getDeleteBuilder().setKey(key).setIfExists(dice.chance(0.5));
      case 6 -> write.setPatch(patch(key, objects.get(LIMITED_BUCKET, key)));
      case 7 -> {
        Rename.Builder rename =
            write.getRenameBuilder().setKey(key).setTo(bytes("kept")).setKeepModified(true);
        String etag = objects.get(LIMITED_BUCKET, rename.getTo()).getEtag();
        if (!etag.isEmpty()) {
          rename.setIfTargetMatch(etag);
        }
      }
      case 8, 9 -> write.setBatch(acrossBuckets(key, objects));
      case 10 -> write.getDeleteBuilder().setKey(bytes("kept"));
      default -> write.setPut(put(key, false).toBuilder().setIfExists(dice.chance(0.2)));
    }
    write.setObjectModel(true);
    return write.setReturnPrevious(!Writes.operations(write.build()).isEmpty() && dice.chance(0.5));
  }

  private Write.Builder onUpload(Write.Builder write, History.Contents objects) {
    ByteString key = bytes("whole");
    List<ModelUploads.Open> open = objects.uploads().in(write.getBucket()).toList();
    if (open.isEmpty() || dice.chance(0.05)) {
      write.getBeginUploadBuilder().getRecordBuilder().setKey(key);
      return write;
    }
    ModelUploads.Open upload = open.getFirst();
    List<Part> parts = upload.parts().values().stream().filter(_ -> dice.chance(0.8)).toList();
    String etag = "e" + ++puts;
    if (dice.chance(0.1)) {
      write.getAbortUploadBuilder().setKey(key).setUploadId(upload.id());
    } else if (!parts.isEmpty() && dice.chance(0.5)) {
      write
          .getCompleteUploadBuilder()
          .setKey(key)
          .setUploadId(upload.id())
          .setEtag(etag)
          .addAllParts(parts)
          .setIfAbsent(dice.chance(0.2));
    } else {
      // No sum of a few such sizes is like another.
      long size = dice.between(1, 1 << 30);
      write
          .getPutPartBuilder()
          .setKey(key)
          .setUploadId(upload.id())
          .getPartBuilder()
          .setNumber(dice.between(1, 3))
          .setSize(size)
          .setEtag(etag)
          .setLocation(bytes("at-" + etag));
    }
    return write;
  }

  /** No copy has the key of a put, since it has that put's etag. */
  private Write.Builder onSharedBlobs(History.Contents objects) {
    boolean counts = dice.chance(0.8);
    String bucket = counts ? dice.pick(COUNTING_BUCKETS) : LIMITED_BUCKET;
    String other = counts ? dice.pick(COUNTING_BUCKETS) : bucket;
    Write.Builder write = Write.newBuilder().setBucket(bucket);
    if (!objects.buckets().contains(bucket)) {
      write.getCreateBucketBuilder().getInitialBuilder().setCountBlobs(counts);
      return write;
    } else if (counts && dice.chance(0.55)) {
      return onUpload(write, objects);
    }
    ByteString source =
        bytes(dice.pick(List.of("blob", "blob", "whole", "whole", "copy1", "copy2")));
    Copy.Builder copy =
        Copy.newBuilder()
            .setFromBucket(other)
            .setKey(source)
            .setTo(bytes("copy" + dice.between(1, 2)));
    switch (dice.between(0, 9)) {
      case 0, 1, 2 -> {
        Put.Builder put = put(bytes("blob"), false).toBuilder();
        put.getRecordBuilder().setLocation(bytes("at-" + put.getRecord().getEtag()));
        write.setPut(put);
      }
      case 3, 4 -> write.getDeleteBuilder().setKey(source);
      case 5 -> write.setCopy(copy.setIfVersion(objects.get(other, source).getVersion()));
      case 6 -> {
        write.getBatchBuilder().addOpsBuilder().setCopy(copy.setKey(bytes("blob")));
        write
            .getBatchBuilder()
            .addOpsBuilder()
            .setBucket(other)
            .getDeleteBuilder()
            .setKey(bytes("blob"));
      }
      default -> write.setCopy(copy);
    }
    return write;
  }

  private Write.Builder onVersions(History.Contents objects) {
    Write.Builder write = Write.newBuilder().setBucket(VERSIONED_BUCKET);
    if (!objects.buckets().contains(VERSIONED_BUCKET)) {
      write
          .getCreateBucketBuilder()
          .getInitialBuilder()
          .setCountBlobs(true)
          .setVersioning(dice.pick(List.of(Versioning.UNVERSIONED, Versioning.VERSIONING_ENABLED)));
      return write;
    }
    ByteString key = bytes(dice.pick(List.of("blob", "blob", "blob", "whole", "copy1")));
    List<ObjectRecord> versions = objects.versionsOf(VERSIONED_BUCKET, key);
    long id =
        versions.isEmpty()
            ? 0
            : (dice.chance(0.5) ? versions.getFirst() : dice.pick(versions)).getVersionId();
    switch (dice.between(0, 15)) {
      case 0, 1 -> write.getUpdateBucketBuilder().setVersioning(Versioning.VERSIONING_ENABLED);
      case 2 -> write.getUpdateBucketBuilder().setVersioning(Versioning.VERSIONING_SUSPENDED);
      case 3, 4 -> write.getDeleteBuilder().setKey(key);
      case 5, 6, 7 -> write.getDeleteBuilder().setKey(key).setVersionId(id);
      case 8 ->
          write
              .getCopyBuilder()
              .setKey(key)
              .setVersionId(id)
              .setTo(bytes(key.startsWith(bytes("copy")) ? "copy2" : "copy1"));
      case 9, 10 -> onUpload(write, objects);
      default -> write.setPut(newVersion());
    }
    return write;
  }

  /** Adds a version to the versioned bucket's busiest key, or prepares for that. Needs level 4. */
  Request longerHistory(History history) {
    History.Contents objects = history.contentsAt(history.lastIndex());
    Write.Builder write = Write.newBuilder().setBucket(VERSIONED_BUCKET);
    if (!objects.buckets().contains(VERSIONED_BUCKET)) {
      write = onVersions(objects);
    } else if (objects.config(VERSIONED_BUCKET).getVersioning() != Versioning.VERSIONING_ENABLED) {
      write.getUpdateBucketBuilder().setVersioning(Versioning.VERSIONING_ENABLED);
    } else {
      write.setPut(newVersion());
    }
    return request(withBirthToken(write, history).setObjectModel(true));
  }

  static int lengthOfHistory(History history) {
    return history
        .contentsAt(history.lastIndex())
        .versionsOf(VERSIONED_BUCKET, bytes("blob"))
        .size();
  }

  private Put.Builder newVersion() {
    Put.Builder put = put(bytes("blob"), false).toBuilder();
    put.getRecordBuilder().setLocation(bytes("at-" + put.getRecord().getEtag() + padding()));
    return put;
  }

  /** Replicas cut old values before they apply them, so versions lie on both sides of that cut. */
  private String padding() {
    return " ".repeat((int) (puts * 89 % (2 * Payload.OLD_HEAD_BYTES)));
  }

  private Patch.Builder patch(ByteString key, ObjectRecord seen) {
    Patch.Builder patch = Patch.newBuilder().setKey(key).setAttributes(bytes("a" + ++puts));
    return seen.getVersion() != 0 && dice.chance(0.5) ? patch.setIfMatch(seen.getEtag()) : patch;
  }

  private Batch.Builder acrossBuckets(ByteString key, History.Contents objects) {
    Batch.Builder batch = Batch.newBuilder();
    batch.addOpsBuilder().setPut(put(key, false));
    batch
        .addOpsBuilder()
        .setBucket(dice.chance(0.7) ? BUCKET : PASSING_BUCKET)
        .setPut(put(bytes("only"), false));
    ByteString tested = key();
    long version = objects.get(BUCKET, tested).getVersion();
    Check.Builder check = batch.addOpsBuilder().setBucket(BUCKET).getCheckBuilder().setKey(tested);
    if (version == 0) {
      check.setIfAbsent(true);
    } else {
      check.setIfVersion(version);
    }
    return batch;
  }

  private void onPassingBucket(Write.Builder write) {
    switch (dice.between(0, 3)) {
      case 0 -> write.setCreateBucket(CreateBucket.getDefaultInstance());
      case 1 -> write.setDeleteBucket(DeleteBucket.getDefaultInstance());
      case 2 -> write.setDelete(Delete.newBuilder().setKey(bytes("only")));
      default -> write.setPut(put(bytes("only"), false));
    }
  }

  private Put put(ByteString key, boolean conditional) {
    String etag = "e" + ++puts;
    Put.Builder put =
        Put.newBuilder()
            .setRecord(ObjectRecord.newBuilder().setKey(key).setEtag(etag).setSize(puts * puts));
    String last = lastEtags.put(key, etag);
    if (conditional && last != null && dice.chance(0.6)) {
      put.setIfMatch(last);
    } else {
      put.setIfAbsent(conditional);
    }
    return put.build();
  }

  private ByteString key() {
    return bytes("k" + dice.between(1, keys));
  }

  private static ByteString bytes(String text) {
    return ByteString.copyFromUtf8(text);
  }

  private static Request request(Write.Builder write) {
    return Request.newBuilder().setWrite(write).build();
  }
}
