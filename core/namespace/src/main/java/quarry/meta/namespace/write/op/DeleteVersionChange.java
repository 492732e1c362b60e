package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import java.util.List;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Versioning;

/**
 * Removes one version or delete marker for good. Without a condition, it succeeds on a missing one.
 */
final class DeleteVersionChange implements ObjectChange {
  private final Delete delete;
  private final ObjectRow key;
  private final DeleteTracker deletes;
  private final List<Long> ids;

  DeleteVersionChange(ByteString bucket, Delete delete) {
    this(bucket, delete, List.of(delete.getVersionId()));
  }

  /**
   * Takes one of a batch's operations. Only once all the versions of a key are gone is it known
   * which becomes current.
   *
   * @param ids all that the batch names for the key if this is the last such operation, and
   *     otherwise none
   */
  DeleteVersionChange(ByteString bucket, Delete delete, List<Long> ids) {
    this.delete = delete;
    this.key = new ObjectRow(bucket, delete.getKey());
    this.deletes = new DeleteTracker(bucket);
    this.ids = ids;
  }

  @Override
  public void declare(ReadSet reads) {
    key.declare(reads);
    deletes.declare(reads);
  }

  @Override
  public void readAhead(Transaction txn) {
    key.readToRemove(txn, ids);
    if (!ids.isEmpty()) {
      deletes.readToDelete(txn, delete.getKey(), key.removedWith(txn, ids));
    }
  }

  @Override
  public long versionFlags(Transaction txn) {
    byte[] named = key.get(txn, delete.getVersionId());
    return named != null && Records.isMarker(named) ? VersionOutcomes.MARKER : 0;
  }

  @Override
  public ErrorCode apply(Transaction txn, long version) {
    ErrorCode error = Conditions.check(delete, key.get(txn, delete.getVersionId()));
    if (error == ErrorCode.OK && !ids.isEmpty()) {
      if (ids.contains(VersionIds.NULL)
          && key.get(txn) == null
          && key.versioning(txn) == Versioning.UNVERSIONED) {
        deletes.onAbsentKeyDeleted(txn, delete.getKey());
      }
      deletes.onKeyDeleted(txn, delete.getKey(), version, key.removedWith(txn, ids));
      key.removeVersions(txn, ids, version);
    }
    return error;
  }

  @Override
  public int bytes() {
    return key.keyBytes();
  }
}
