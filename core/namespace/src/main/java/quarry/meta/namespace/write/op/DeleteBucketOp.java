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

/**
 * Deletes a bucket that holds no object. Its owner and quotas end with it, so a tenant, which may
 * not remove those, may not delete a bucket that has any.
 */
final class DeleteBucketOp implements WriteOp {
  private final RowKey bucket;

  private final DeleteTracker deletes;
  private final BucketAttachments attachments;
  private final boolean isByTenant;

  DeleteBucketOp(ByteString bucket, boolean isByTenant) {
    this.isByTenant = isByTenant;
    this.bucket = new RowKey(Keys.bucket(bucket));
    this.attachments = new BucketAttachments(bucket);

    this.deletes = new DeleteTracker(bucket);
  }

  @Override
  public void declare(ReadSet reads) {
    reads.exclusive(bucket);
    deletes.declare(reads);
    reads.unlocked(deletes.listingMark());
    attachments.declareAll(reads);
  }

  @Override
  public Outcome decide(Transaction txn) throws WriteRefusal {
    if (txn.get(bucket) == null) {
      return Outcome.refused(ErrorCode.NO_SUCH_BUCKET);
    } else if (isByTenant && attachments.hasOwnerOrQuota(txn)) {
      throw new WriteRefusal(
          ErrorCode.ACCESS_DENIED,
          "the bucket has an owner or a quota, so only a credential for all buckets may delete it");
    } else if (!attachments.isEmpty(txn)) {
      return Outcome.refused(ErrorCode.BUCKET_NOT_EMPTY);
    }
    attachments.delete(txn);
    txn.delete(bucket);
    deletes.onBucketDeleted(txn);

    return new Outcome(ErrorCode.OK, 0, txn.timeMs());
  }
}
