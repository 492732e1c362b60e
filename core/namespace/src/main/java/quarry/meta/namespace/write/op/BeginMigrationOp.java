package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteOp;
import quarry.meta.protocol.wire.BeginMigration;
import quarry.meta.protocol.wire.DeleteTracking;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Versioning;

/** Makes a bucket's deletes leave tombstones. The outcome's time is since when they do. */
final class BeginMigrationOp implements WriteOp {
  private final RowKey bucket;
  private final DeleteTracker deletes;
  private final ObjectRow anyKey;
  private final boolean isOfNewBucket;

  BeginMigrationOp(ByteString bucket, BeginMigration begin) {
    this.isOfNewBucket = begin.getOfNewBucket();
    this.bucket = new RowKey(Keys.bucket(bucket));
    this.deletes = new DeleteTracker(bucket);
    this.anyKey = new ObjectRow(bucket, ByteString.EMPTY);
  }

  @Override
  public void declare(ReadSet reads) {
    reads.exclusive(bucket);
    deletes.declare(reads);
  }

  @Override
  public Outcome decide(Transaction txn) {
    boolean exists = txn.get(bucket) != null;
    if (isOfNewBucket) {
      if (!exists) {
        deletes.beginIfNameIsNew(txn);
      }
      return new Outcome(ErrorCode.OK, 0, txn.timeMs());
    } else if (!exists && !deletes.mayHaveBeenRemoved(txn)) {
      return Outcome.refused(ErrorCode.NO_SUCH_BUCKET);
    }
    DeleteTracking migration =
        deletes.begin(txn, exists && anyKey.versioning(txn) != Versioning.UNVERSIONED);
    return new Outcome(ErrorCode.OK, migration.getVersion(), migration.getSinceMs());
  }
}
