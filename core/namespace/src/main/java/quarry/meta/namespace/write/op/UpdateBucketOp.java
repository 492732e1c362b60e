package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteOp;
import quarry.meta.namespace.write.WriteRefusal;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.UpdateBucket;

/** Changes the settings of a bucket that the request names, and leaves the others. */
final class UpdateBucketOp implements WriteOp {
  private final RowKey bucket;
  private final BucketAttachments attachments;
  private final UpdateBucket update;

  UpdateBucketOp(ByteString bucket, UpdateBucket update) {
    this.bucket = new RowKey(Keys.bucket(bucket));
    this.attachments = new BucketAttachments(bucket);
    this.update = update;
  }

  @Override
  public void declare(ReadSet reads) {
    reads.exclusive(bucket);
    attachments.declare(reads, update);
  }

  @Override
  public Outcome decide(Transaction txn) throws WriteRefusal {
    if (txn.get(bucket) == null) {
      return Outcome.refused(ErrorCode.NO_SUCH_BUCKET);
    }
    ErrorCode error = attachments.update(txn, update);
    return error == ErrorCode.OK ? new Outcome(error, 0, txn.timeMs()) : Outcome.refused(error);
  }
}
