package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.protocol.ListingMark;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;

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
    ErrorCode error =
        Conditions.check(
            old,
            delete.getIfExists(),
            delete.hasIfMatch() ? delete.getIfMatch() : null,
            delete.hasIfVersion() ? delete.getIfVersion() : null);
    if (error == ErrorCode.OK) {
      key.delete(txn);
      if (old == null) {
        deletes.onAbsentKeyDeleted(txn, delete.getKey());
      }
      if (delete.hasMarkerMs()) {
        deletes.onMarker(txn, delete.getKey(), version, delete.getMarkerMs(), old == null);
      } else {
        deletes.onKeyDeleted(txn, delete.getKey(), version);
      }
    }
    return error;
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
