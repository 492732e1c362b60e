package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.protocol.ListingMark;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Tombstone.Removed;

/** Deletes an object. Without a condition, it succeeds on a missing key. */
final class DeleteChange implements ObjectChange {
  private final Delete delete;
  private final ObjectRow key;
  private final DeleteTracker deletes;

  DeleteChange(ByteString bucket, Delete delete) {
    this.delete = delete;
    this.key = new ObjectRow(bucket, delete.getKey());
    this.deletes = new DeleteTracker(bucket);
  }

  @Override
  public void declare(ReadSet reads) {
    key.declare(reads);
    deletes.declare(reads);
    if (delete.hasMarkerMs()) {
      deletes.declareMarker(reads, delete.getKey());
    }
  }

  @Override
  public void readAhead(Transaction txn) {
    deletes.readToDelete(txn, delete.getKey(), key.removedByDelete(txn));
  }

  @Override
  public long versionFlags(Transaction txn) {
    long flags = leavesOnlyTombstone() ? 0 : VersionOutcomes.ofNewVersion(key, txn);
    return flags == 0 ? 0 : flags | VersionOutcomes.MARKER;
  }

  @Override
  public ErrorCode apply(Transaction txn, long version) {
    byte[] old = key.get(txn);
    if (ListingMark.isRaisedBy(delete)) {
      deletes.onListed(txn, version, delete.getMarkerMs());
      return ErrorCode.OK;
    } else if ((delete.getIfAbsent() && old != null)
        || (delete.hasIfDeletes()
            && !deletes.isAsSeen(txn, delete.getKey(), delete.getIfDeletes()))) {
      return ErrorCode.PRECONDITION_FAILED;
    }
    ErrorCode error = Conditions.check(delete, old);
    if (error == ErrorCode.OK) {
      Removed removed = leavesOnlyTombstone() ? Removed.OBJECTS : key.removedByDelete(txn);
      if (!leavesOnlyTombstone()) {
        key.delete(txn, version, delete.getMarkerMs() != 0 ? delete.getMarkerMs() : txn.timeMs());
      }
      if (old == null) {
        deletes.onAbsentKeyDeleted(txn, delete.getKey());
      }
      if (delete.hasMarkerMs()) {
        deletes.onMarker(txn, delete.getKey(), version, delete.getMarkerMs(), old == null);
      } else {
        deletes.onKeyDeleted(txn, delete.getKey(), version, removed);
      }
    }
    return error;
  }

  private boolean leavesOnlyTombstone() {
    return delete.getIfAbsent() || ListingMark.isRaisedBy(delete);
  }

  @Override
  public int bytes() {
    return key.keyBytes();
  }

  @Override
  public long touch() {
    return delete.getIfVersion();
  }
}
