package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteOp;
import quarry.meta.protocol.wire.ErrorCode;

/** Deletes a bucket that holds no object. */
final class DeleteBucketOp implements WriteOp {
  private final RowKey bucket;

  private final DeleteTracker deletes;
  private final BucketAttachments attachments;

  DeleteBucketOp(ByteString bucket) {
    this.bucket = new RowKey(Keys.bucket(bucket));
    this.attachments = new BucketAttachments(bucket);

    this.deletes = new DeleteTracker(bucket);
  }

  @Override
  public void declare(ReadSet reads) {
    reads.exclusive(bucket);
    deletes.declare(reads);
    attachments.declareAll(reads);
  }

  @Override
  public Outcome decide(Transaction txn) {
    if (txn.get(bucket) == null) {
      return Outcome.refused(ErrorCode.NO_SUCH_BUCKET);
    } else if (!attachments.isEmpty(txn)) {
      return Outcome.refused(ErrorCode.BUCKET_NOT_EMPTY);
    }
    attachments.delete(txn);
    txn.delete(bucket);
    deletes.onBucketDeleted(txn);

    return new Outcome(ErrorCode.OK, 0, txn.timeMs());
  }
}
