package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.RowKind;
import quarry.meta.protocol.Texts;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.CallerAge;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Request;

/**
 * A program may copy or move an object by a stat, a put and a delete, in separate calls. This
 * refuses the call that would leave the new record without its data: a put of a blob that has been
 * freed since the stat, or the delete of parts that the put left behind.
 */
final class SplitMoves {
  private static final byte[] NO_DETAIL = {1};

  private record Taken(ByteString location, ByteString key) {}

  private final Request request;
  private final BlobCounts blobs;

  /** The keys to which the write gives counted locations, and what would forbid each. */
  private final Map<RecentFact, Taken> taken = new LinkedHashMap<>();

  /** The same for the objects made of parts that it drops. */
  private final Map<ObjectRecord, RecentFact> dropped = new LinkedHashMap<>();

  /** The keys at which a caller that may know no parts puts records with no data. */
  private final Map<RecentFact, RowKey> bare = new LinkedHashMap<>();

  SplitMoves(Request request, List<Effect> changes, BlobCounts blobs) {
    this.request = request;
    this.blobs = blobs;
    // With --blobs-kept the operator vouches for freed blobs, as when a delete is undone.
    Writes.unvouchedLocations(request)
        .forEach(
            (location, key) -> {
              if (blobs.gainsHolders(location)) {
                taken.put(RecentFact.freed(location), new Taken(location, key));
              }
            });
    changes.stream().filter(change -> change.key().kind() == RowKind.OBJECT).forEach(this::add);
  }

  /** Returns the rows that {@link #check} nearly always makes do with. */
  List<RowKey> rows(Transaction txn) {
    List<RowKey> rows = new ArrayList<>();
    taken.keySet().forEach(fact -> rows.addAll(fact.rows(txn)));
    dropped.values().forEach(fact -> rows.addAll(fact.rows(txn)));
    return rows;
  }

  /** Call it once the counts are written. It remembers what later calls must be judged by. */
  void check(Transaction txn) throws WriteRefusal {
    refuseFreedBlobs(txn);
    refuseLossOfParts(txn);
    for (ByteString location : blobs.freed()) {
      RecentFact.freed(location).remember(txn, NO_DETAIL);
    }
    bare.forEach((fact, key) -> fact.remember(txn, key.bytes()));
  }

  private void add(Effect change) {
    byte[] before = change.before();
    if (before != null && Records.hasFlaggedFields(before) && Records.location(before).isEmpty()) {
      ObjectRecord old = Records.decode(before);
      if (old.getUploadId() != 0) {
        // Parsed metadata is too large to keep for a whole batch.
        dropped.put(
            old.toBuilder().clearUserMetadata().build(),
            RecentFact.putWithoutData(request.getCaller(), old));
      }
    }
    byte[] after = change.after();
    if (after != null && request.getCallerAge() != CallerAge.CURRENT_CALLER && lacksData(after)) {
      bare.put(RecentFact.putWithoutData(request.getCaller(), Records.decode(after)), change.key());
    }
  }

  private void refuseFreedBlobs(Transaction txn) throws WriteRefusal {
    for (Map.Entry<RecentFact, Taken> put : taken.entrySet()) {
      if (blobs.hadNoHolder(put.getValue().location) && put.getKey().recall(txn) != null) {
        throw new WriteRefusal(
            ErrorCode.INVALID_ARGUMENT,
            "the location of %s has been announced as free; store the data under a new location, and use copy for a second record"
                .formatted(Texts.quote(put.getValue().key.toStringUtf8())));
      }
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
        && Records.decode(record).getUploadId() == 0;
  }
}
