package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import quarry.meta.namespace.codec.PartRows;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.write.KeyRange;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteRefusal;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.CallerAge;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;

/**
 * A batch may drop a record and put another of the same data. This refuses it if a blob would then
 * be freed although the new record needs it, or if an old program would lose the attributes.
 */
final class BlobMoves {
  /** The record that one operation deletes or replaces, without its metadata and body. */
  private record Dropped(int position, ByteString bucket, ObjectRecord record) {
    WriteRefusal refusal(String reason) {
      return new WriteRefusal(ErrorCode.INVALID_ARGUMENT, "ops[" + position + "]: " + reason);
    }

    KeyRange parts() {
      return new KeyRange(
          PartRows.key(record.getUploadId(), 1), PartRows.end(record.getUploadId()));
    }
  }

  /** All that a program which knows no parts sees of a multipart object's data. */
  private record Content(long size, String etag) {
    Content(ObjectRecord record) {
      this(record.getSize(), record.getEtag());
    }
  }

  private final ByteString bucket;
  private final List<BatchOp> ops;
  private final IntFunction<CallerAge> ageAt;
  private final Map<ByteString, BlobSharing> buckets = new LinkedHashMap<>();

  BlobMoves(ByteString bucket, List<BatchOp> ops, IntFunction<CallerAge> ageAt) {
    this.ageAt = ageAt;
    this.bucket = bucket;
    this.ops = ops;
    ops.forEach(op -> buckets.computeIfAbsent(bucketOf(op), BlobSharing::new));
  }

  void declare(ReadSet reads) {
    if (buckets.size() > 1) {
      buckets.values().forEach(each -> each.declare(reads));
    }
  }

  /** Call it before the batch changes anything. */
  void check(Transaction txn) throws WriteRefusal {
    List<Dropped> dropped = new ArrayList<>();
    for (int i = 0; i < ops.size(); i++) {
      BatchOp op = ops.get(i);
      byte[] old =
          op.hasCheck() || op.hasPatch()
              ? null
              : new ObjectRow(bucketOf(op), Writes.target(op)).get(txn, Writes.removedVersion(op));
      if (old != null && (buckets.size() > 1 || Records.hasFlaggedFields(old))) {
        dropped.add(new Dropped(i, bucketOf(op), Records.decodeWithoutMetadata(old)));
      }
    }
    if (!dropped.isEmpty()) {
      refuseMovesWithoutParts(dropped);
      refuseMovesWithoutAttributes(dropped);
      refuseBlobsThatChangeBucket(dropped, txn);
    }
  }

  /** See {@link OldWriter}. */
  private void refuseMovesWithoutAttributes(List<Dropped> dropped) throws WriteRefusal {
    Map<Map.Entry<Content, ByteString>, ObjectRecord> described = new HashMap<>();
    for (Dropped old : dropped) {
      if (!old.record.getAttributes().isEmpty()) {
        described.put(Map.entry(new Content(old.record), old.record.getLocation()), old.record);
      }
    }
    for (int i = 0; i < ops.size() && !described.isEmpty(); i++) {
      BatchOp op = ops.get(i);
      ObjectRecord put = op.getPut().getRecord();
      ObjectRecord source = described.get(Map.entry(new Content(put), put.getLocation()));
      if (op.hasPut() && source != null && ageAt.apply(i) != CallerAge.CURRENT_CALLER) {
        OldWriter.requireAttributes(source, put);
      }
    }
  }

  private void refuseMovesWithoutParts(List<Dropped> dropped) throws WriteRefusal {
    Map<Content, Dropped> multipart = new HashMap<>();
    Set<Integer> keepTheirParts = new HashSet<>();
    for (Dropped old : dropped) {
      BatchOp op = ops.get(old.position);
      Content content = new Content(old.record);
      if (old.record.getUploadId() == 0) {
        continue;
      }
      if (namesNoData(op) && content.equals(new Content(op.getPut().getRecord()))) {
        keepTheirParts.add(old.position);
      } else if (op.getPut().getRecord().getUploadId() != old.record.getUploadId()) {
        multipart.put(content, old);
      }
    }
    for (int i = 0; i < ops.size() && !multipart.isEmpty(); i++) {
      Dropped source = multipart.get(new Content(ops.get(i).getPut().getRecord()));
      if (source != null && namesNoData(ops.get(i)) && !keepTheirParts.contains(i)) {
        throw source.refusal(
            "this object is made of parts, which the put at ops[%d] lacks; use rename or copy"
                .formatted(i));
      }
    }
  }

  /**
   * A collector may follow one bucket alone. It would see the record go, and free the blob that the
   * other bucket now names, unless both count blobs.
   */
  private void refuseBlobsThatChangeBucket(List<Dropped> dropped, Transaction txn)
      throws WriteRefusal {
    Map<ByteString, Set<ByteString>> takersByBlob = new HashMap<>();
    Set<ByteString> takers = new HashSet<>();
    for (BatchOp op : ops) {
      ObjectRecord record = op.getPut().getRecord();
      for (ByteString blob : blobs(record, record.getPartListList().stream())) {
        takersByBlob.computeIfAbsent(blob, _ -> new HashSet<>()).add(bucketOf(op));
        takers.add(bucketOf(op));
      }
    }
    Set<ByteString> counting = new HashSet<>(buckets.keySet());
    counting.removeIf(each -> buckets.size() == 1 || !new BlobSharing(each).countsBlobs(txn));
    List<Dropped> atRisk =
        dropped.stream().filter(old -> !mayPass(old.bucket, takers, counting)).toList();
    loadParts(atRisk.stream().filter(old -> old.record.getUploadId() != 0).toList(), txn);
    for (Dropped old : atRisk) {
      Stream<Part> parts = old.record.getUploadId() == 0 ? Stream.empty() : partsOf(old, txn);
      for (ByteString blob : blobs(old.record, parts)) {
        if (!mayPass(old.bucket, takersByBlob.getOrDefault(blob, Set.of()), counting)) {
          throw old.refusal(
              "the batch would pass this record's location to another bucket, and this bucket's"
                  + " collector would free it");
        }
      }
    }
  }

  private static void loadParts(List<Dropped> objects, Transaction txn) throws WriteRefusal {
    txn.load(objects.stream().map(old -> PartRows.PartSet.key(old.record.getUploadId())).toList());
    Map<KeyRange, Integer> ranges = new LinkedHashMap<>();
    List<RowKey> rows = new ArrayList<>();
    int total = 0;
    for (Dropped old : objects) {
      total += old.record.getPartCount();
      if (total > Limits.PARTS) {
        throw old.refusal(
            "a batch that puts locations into another bucket may drop %d parts, unless the buckets have countBlobs; use separate batches"
                .formatted(Limits.PARTS));
      }
      List<RowKey> chosen = chosenParts(old, txn);
      if (chosen.isEmpty()) {
        ranges.put(old.parts(), old.record.getPartCount());
      }
      rows.addAll(chosen);
    }
    txn.load(rows);
    txn.loadRanges(ranges);
  }

  private static Stream<Part> partsOf(Dropped old, Transaction txn) {
    List<RowKey> chosen = chosenParts(old, txn);
    Stream<byte[]> rows =
        chosen.isEmpty()
            ? txn.range(old.parts(), old.record.getPartCount()).values().stream()
            : chosen.stream().map(txn::get).filter(Objects::nonNull);
    return rows.map(PartRows::decode);
  }

  /** Empty if the object uses every part of its upload. Otherwise unused ones may lie between. */
  private static List<RowKey> chosenParts(Dropped old, Transaction txn) {
    long id = old.record.getUploadId();
    return PartRows.PartSet.decode(txn.get(PartRows.PartSet.key(id))).used().stream()
        .mapToObj(number -> PartRows.key(id, number))
        .toList();
  }

  private static boolean mayPass(
      ByteString from, Set<ByteString> takers, Set<ByteString> counting) {
    return takers.stream()
        .allMatch(to -> to.equals(from) || (counting.contains(from) && counting.contains(to)));
  }

  private static List<ByteString> blobs(ObjectRecord record, Stream<Part> parts) {
    return Stream.concat(Stream.of(record.getLocation()), parts.map(Part::getLocation))
        .filter(location -> !location.isEmpty())
        .toList();
  }

  private static boolean namesNoData(BatchOp op) {
    ObjectRecord record = op.getPut().getRecord();
    return op.hasPut()
        && record.getLocation().isEmpty()
        && !record.hasBody()
        && record.getUploadId() == 0
        && record.getPartListCount() == 0;
  }

  private ByteString bucketOf(BatchOp op) {
    return op.hasBucket() ? op.getBucketBytes() : bucket;
  }
}
