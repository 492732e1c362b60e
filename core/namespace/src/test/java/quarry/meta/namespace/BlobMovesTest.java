package quarry.meta.namespace;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.namespace.Requests.utf8;

import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Validation;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.UpdateBucket;

/** A batch that drops a record and puts another of its data keeps that data, or is refused. */
class BlobMovesTest {
  enum Bucket {
    COUNTS,
    COUNTS_TOO,
    PLAIN,
    PLAIN_TOO;

    String id() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    boolean counts() {
      return this == COUNTS || this == COUNTS_TOO;
    }
  }

  enum Drop {
    DELETE,
    PUT,
    RENAME,
    COPY
  }

  @Property
  void aBlobLeavesItsBucketOnlyIfBothBucketsCountIt(
      @ForAll Bucket from,
      @ForAll Bucket to,
      @ForAll boolean wasPart,
      @ForAll boolean becomesPart,
      @ForAll Drop drop) {
    TestNode node = nodeWith(from, put(from.id(), "old", "L", wasPart ? 1 : 0));

    Reply reply = batch(node, drop(from, drop), put(to.id(), "new", "L", becomesPart ? 1 : 0));

    boolean isSafe = from == to || (from.counts() && to.counts());
    assertThat(reply.getError()).isEqualTo(isSafe ? ErrorCode.OK : ErrorCode.INVALID_ARGUMENT);
    node.settle();
    assertThat(node.log.stream().flatMap(entry -> LoggedChanges.of(entry.bytes()).stream()))
        .allMatch(change -> change.getFreesCount() == 0);
  }

  @Property
  void anotherBlobMayGoAnywhere(
      @ForAll Bucket from, @ForAll Bucket to, @ForAll boolean wasPart, @ForAll Drop drop) {
    TestNode node = nodeWith(from, put(from.id(), "old", "L", wasPart ? 1 : 0));

    assertThat(batch(node, drop(from, drop), put(to.id(), "new", "M", 1)).getError())
        .isEqualTo(ErrorCode.OK);
  }

  /** A program that knows no parts sees such an object as a size and an etag. */
  @Property
  void aMultipartObjectDoesNotMoveWithoutItsParts(
      @ForAll Bucket from, @ForAll Bucket to, @ForAll Drop drop) {
    TestNode node = nodeWith(from, put(from.id(), "old", "L", 1));
    BatchOp.Builder bare = put(to.id(), "new", "L", 1);
    bare.getPutBuilder().getRecordBuilder().clearPartList();

    assertThat(batch(node, bare, drop(from, drop)).getMessage()).contains("parts", "rename");

    bare.getPutBuilder().getRecordBuilder().setEtag("another");
    assertThat(batch(node, bare, drop(from, drop)).getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void aMultipartObjectThatIsPutBackKeepsItsParts() {
    BatchOp.Builder put = put(Bucket.COUNTS.id(), "old", "L", 1);
    TestNode node = nodeWith(Bucket.COUNTS, put);
    put.getPutBuilder().getRecordBuilder().clearPartList().setStorageClass("GLACIER");

    assertThat(batch(node, put).getError()).isEqualTo(ErrorCode.OK);
  }

  @Test
  void morePartsThanCanBeComparedAreRefusedAtOnce() {
    String from = Bucket.PLAIN.id();
    TestNode node = nodeWith(Bucket.PLAIN, put(from, "old", "L", Limits.PARTS));
    batch(node, put(from, "spare", "S", 1));
    BatchOp.Builder elsewhere = put(Bucket.PLAIN_TOO.id(), "new", "M", 0);

    assertThat(batch(node, delete(from, "old"), delete(from, "spare"), elsewhere).getMessage())
        .contains("separate batches");
    assertThat(batch(node, delete(from, "old"), elsewhere).getError()).isEqualTo(ErrorCode.OK);
  }

  @Property
  void aBatchMaySpanManyBuckets(@ForAll boolean counts, @ForAll boolean inParts) {
    TestNode node = TestNode.with().callingAsStore();
    List<String> buckets = IntStream.range(0, 40).mapToObj(i -> "bucket-" + i).toList();
    Batch.Builder moves = Batch.newBuilder();
    for (int i = 0; i < buckets.size(); i++) {
      String bucket = buckets.get(i);
      create(node, bucket, counts);
      batch(node, put(bucket, "old", bucket, inParts ? 2 : 0));
      String blob = counts ? buckets.get((i + 1) % buckets.size()) : "new-" + bucket;
      moves.addOps(delete(bucket, "old")).addOps(put(bucket, "new", blob, inParts ? 2 : 0));
    }
    node.flushAndRestart();

    assertThat(node.write(Requests.write().setBatch(moves)).getError()).isEqualTo(ErrorCode.OK);
  }

  /** Otherwise a swap by two copies would leave both keys with one record. */
  @Property
  void aCopyComesBeforeAnyChangeToItsSource(@ForAll Drop drop, @ForAll Bucket to) {
    BatchOp.Builder copy = BatchOp.newBuilder().setBucket(to.id());
    copy.getCopyBuilder().setFromBucket(Bucket.PLAIN.id()).setKey(utf8("old")).setTo(utf8("new"));
    BatchOp.Builder check = BatchOp.newBuilder().setBucket(Bucket.PLAIN.id());
    check.getCheckBuilder().setKey(utf8("old")).setIfMatch("e");

    assertThat(refusalOf(drop(Bucket.PLAIN, drop), copy)).asString().contains("the source");
    assertThat(refusalOf(copy, drop(Bucket.PLAIN, drop))).isNull();
    assertThat(refusalOf(drop(Bucket.PLAIN_TOO, drop), copy)).isNull();
    assertThat(refusalOf(check, copy)).isNull();
  }

  private static @Nullable Reply refusalOf(BatchOp.Builder first, BatchOp.Builder second) {
    Batch.Builder batch = Batch.newBuilder().addOps(first).addOps(second);
    return Validation.check(Requests.request(Requests.write().setBatch(batch)));
  }

  private static TestNode nodeWith(Bucket bucket, BatchOp.Builder put) {
    TestNode node = TestNode.with().callingAsStore();
    for (Bucket each : Bucket.values()) {
      create(node, each.id(), each.counts());
    }
    assertThat(batch(node, put, put(bucket.id(), "spare", "S", 0)).getError())
        .isEqualTo(ErrorCode.OK);
    return node;
  }

  private static void create(TestNode node, String bucket, boolean counts) {
    node.write(Requests.createBucket().setBucket(bucket));
    node.write(
        Requests.write()
            .setBucket(bucket)
            .setUpdateBucket(UpdateBucket.newBuilder().setCountBlobs(counts)));
  }

  private static Reply batch(TestNode node, BatchOp.Builder... ops) {
    Batch.Builder batch = Batch.newBuilder();
    List.of(ops).forEach(batch::addOps);
    return node.write(Requests.write().setBatch(batch));
  }

  private static BatchOp.Builder put(String bucket, String key, String blob, int parts) {
    BatchOp.Builder op = BatchOp.newBuilder().setBucket(bucket).setPut(Requests.putOf(key, blob));
    ObjectRecord.Builder record = op.getPutBuilder().getRecordBuilder().setSize(parts);
    record.setLocation(utf8(parts == 0 ? blob + "/1" : ""));
    for (int number = 1; number <= parts; number++) {
      record
          .addPartListBuilder()
          .setNumber(number)
          .setSize(1)
          .setEtag("p")
          .setLocation(utf8(blob + "/" + number));
    }
    return op;
  }

  private static BatchOp.Builder delete(String bucket, String key) {
    return BatchOp.newBuilder().setBucket(bucket).setDelete(Requests.delete(key).getDelete());
  }

  private static BatchOp.Builder drop(Bucket bucket, Drop way) {
    BatchOp.Builder op = BatchOp.newBuilder().setBucket(bucket.id());
    switch (way) {
      case DELETE -> op.getDeleteBuilder().setKey(utf8("old"));
      case PUT -> op.setPut(put(bucket.id(), "old", "N", 0).getPut());
      case RENAME -> op.getRenameBuilder().setKey(utf8("spare")).setTo(utf8("old"));
      case COPY -> op.getCopyBuilder().setKey(utf8("spare")).setTo(utf8("old"));
    }
    return op;
  }
}
