package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import java.util.NavigableSet;
import java.util.function.Predicate;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.TombstoneRows;
import quarry.meta.namespace.write.DeferredFrees;
import quarry.meta.namespace.write.KeyRange;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteOp;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.FinishMigration;

/**
 * Ends a migration, and removes some of its tombstones. The bucket need not exist, since tombstones
 * outlast it. The outcome's number is as {@link FinishMigration} describes.
 */
final class FinishMigrationOp implements WriteOp {
  private final ByteString bucket;
  private final DeleteTracker deletes;
  private final KeyRange tombstones;

  FinishMigrationOp(ByteString bucket, FinishMigration finish) {
    this.bucket = bucket;
    this.deletes = new DeleteTracker(bucket);
    int position = (int) Math.max(0, finish.getResumeAt() - 1);
    this.tombstones =
        new KeyRange(TombstoneRows.firstAt(bucket, position), TombstoneRows.end(bucket));
  }

  @Override
  public void declare(ReadSet reads) {
    deletes.declare(reads);
    reads.unlocked(BlobRows.markKey(bucket));
  }

  @Override
  public Outcome decide(Transaction txn) {
    NavigableSet<RowKey> found = txn.range(tombstones, Limits.BATCH_KEYS).navigableKeySet();
    // In every step, since another migration may have begun after the first.
    deletes.finish(txn);
    DeferredFrees.release(bucket, txn);
    found.stream().filter(Predicate.not(deletes.listingMark()::equals)).forEach(txn::delete);
    long resumeAt =
        found.size() < Limits.BATCH_KEYS
            ? 0
            : 1 + Integer.toUnsignedLong(TombstoneRows.positionOf(bucket, found.last()));
    return new Outcome(ErrorCode.OK, resumeAt, txn.timeMs());
  }
}
