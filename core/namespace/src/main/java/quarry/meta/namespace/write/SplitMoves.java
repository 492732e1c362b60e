package quarry.meta.namespace.write;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.protocol.Texts;
import quarry.meta.protocol.wire.CallerAge;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Request;

/**
 * A program that knows no parts may move an object by a stat, a put and a delete. {@link BlobGuard}
 * refuses that delete, unless it comes by the S3 port, where no caller can declare anything, or
 * before format level 4. This refuses it then too, if the put was recent and in a marked bucket.
 */
final class SplitMoves {
  private final Request request;
  private final BlobCounts blobs;

  /** The objects made of parts that the write drops, and what would forbid each. */
  private final Map<ObjectRecord, RecentFact> dropped = new LinkedHashMap<>();

  /** The keys at which a caller that may know no parts puts records with no data. */
  private final Map<RecentFact, RowKey> bare = new LinkedHashMap<>();

  SplitMoves(Request request, List<Effect> changes, BlobCounts blobs) {
    this.request = request;
    this.blobs = blobs;
    changes.stream().filter(change -> change.key().kind() == RowKind.OBJECT).forEach(this::add);
  }

  /** Returns the rows that {@link #check} nearly always makes do with. */
  List<RowKey> rows(Transaction txn) {
    return dropped.values().stream().flatMap(fact -> fact.rows(txn).stream()).toList();
  }

  /** Call it once the counts are written. It remembers what later calls must be judged by. */
  void check(Transaction txn) throws WriteRefusal {
    refuseLossOfParts(txn);
    bare.forEach((fact, key) -> fact.remember(txn, key.bytes()));
  }

  private void add(Effect change) {
    byte[] before = change.before();
    if (before != null && Records.uploadId(before) != 0 && Records.location(before).isEmpty()) {
      ObjectRecord old = Records.decodeWithoutMetadata(before);
      dropped.put(old, RecentFact.putWithoutData(request.getCaller(), old));
    }
    byte[] after = change.after();
    if (after != null && request.getCallerAge() != CallerAge.CURRENT_CALLER && lacksData(after)) {
      bare.put(RecentFact.putWithoutData(request.getCaller(), Records.decode(after)), change.key());
    }
  }

  private void refuseLossOfParts(Transaction txn) throws WriteRefusal {
    Map<ObjectRecord, RowKey> targets = new LinkedHashMap<>();
    dropped.forEach(
        (source, fact) -> {
          byte[] key = blobs.losesLastHolder(source.getUploadId()) ? fact.recall(txn) : null;
          if (key != null) {
            targets.put(source, new RowKey(key));
          }
        });
    txn.load(targets.values());
    for (Map.Entry<ObjectRecord, RowKey> move : targets.entrySet()) {
      ObjectRecord source = move.getKey();
      byte[] target = txn.get(move.getValue());
      if (target != null
          && lacksData(target)
          && Records.version(target) > source.getUploadId()
          && Records.size(target) == source.getSize()
          && Records.decode(target).getEtag().equals(source.getEtag())) {
        throw new WriteRefusal(
            ErrorCode.INVALID_ARGUMENT,
            "the object with the etag %s is made of parts, which your recent put of its size and etag lacks; rename or copy it over that record, or delete that record first"
                .formatted(Texts.quote(source.getEtag())));
      }
    }
  }

  private static boolean lacksData(byte[] record) {
    return Records.size(record) > 0
        && !Records.hasBody(record)
        && Records.location(record).isEmpty()
        && Records.uploadId(record) == 0;
  }
}
