package quarry.meta.namespace.write.op;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.List;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Tombstone.Removed;

/**
 * Moves an object to another key of its bucket, with a new version and, unless it keeps its own, a
 * new time. In a versioned bucket, the source keeps its versions under a delete marker.
 */
final class RenameChange implements ObjectChange {
  private final Rename rename;
  private final ObjectRow source;
  private final ObjectRow target;
  private final DeleteTracker deletes;

  RenameChange(ByteString bucket, Rename rename) {
    this.rename = rename;
    this.source = new ObjectRow(bucket, rename.getKey());
    this.target = new ObjectRow(bucket, rename.getTo());
    this.deletes = new DeleteTracker(bucket);
  }

  @Override
  public void declare(ReadSet reads) {
    source.declare(reads);
    target.declare(reads);
    deletes.declare(reads);
  }

  @Override
  public void readAhead(Transaction txn) {
    txn.readTogether(List.of(source, target), each -> each.readToReplace(txn));
    deletes.readToDelete(txn, rename.getKey(), source.removedByDelete(txn));
  }

  @Override
  public long versionFlags(Transaction txn) {
    return VersionOutcomes.ofNewVersion(target, txn);
  }

  @Override
  public ErrorCode apply(Transaction txn, long version) {
    byte[] record = source.get(txn);
    ErrorCode error = Conditions.check(rename, record, target.get(txn));
    if (record != null && error == ErrorCode.OK) {
      Removed removed = source.removedByDelete(txn);
      target.moveFrom(txn, source, moved(record, version, txn.timeMs()));
      if (!source.isSameAs(target)) {
        deletes.onKeyDeleted(txn, rename.getKey(), version, removed);
      }
    }
    return error;
  }

  private byte[] moved(byte[] record, long version, long nowMs) {
    if (!bringsTime()) {
      return Records.restamp(record, version, nowMs);
    }
    // The object's own time would not show an import that the target's earlier object is gone.
    ObjectRecord placed = Records.decode(record).toBuilder().setPlacedMs(nowMs).build();
    return Records.encode(placed, version, placed.getModifiedMs());
  }

  @Override
  public boolean bringsTime() {
    return rename.getKeepModified();
  }

  @Override
  public long modifiedMs(Transaction txn) {
    return bringsTime() ? Records.modifiedMs(requireNonNull(target.get(txn))) : txn.timeMs();
  }

  @Override
  public int bytes() {
    return source.keyBytes() + target.keyBytes();
  }

  @Override
  public long touch() {
    return rename.getIfVersion();
  }
}
