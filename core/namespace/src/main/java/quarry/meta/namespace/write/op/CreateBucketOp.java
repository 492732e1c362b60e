package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Outcome;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteOp;
import quarry.meta.namespace.write.WriteRefusal;
import quarry.meta.protocol.wire.CreateBucket;
import quarry.meta.protocol.wire.ErrorCode;

/** Makes an empty bucket. */
final class CreateBucketOp implements WriteOp {
  private final RowKey bucket;
  private final CreateBucket create;
  private final DeleteTracker deletes;
  private final BucketAttachments attachments;

  CreateBucketOp(ByteString bucket, CreateBucket create) {
    this.bucket = new RowKey(Keys.bucket(bucket));
    this.create = create;
    this.attachments = new BucketAttachments(bucket);
    this.deletes = new DeleteTracker(bucket);
  }

  @Override
  public void declare(ReadSet reads) {
    reads.exclusive(bucket);
    deletes.declare(reads);
    attachments.declare(reads, create.getInitial());
  }

  @Override
  public Outcome decide(Transaction txn) throws WriteRefusal {
    if (txn.get(bucket) != null) {
      return Outcome.refused(ErrorCode.BUCKET_ALREADY_EXISTS);
    }
    long createdMs = create.getCreatedMs() == 0 ? txn.timeMs() : create.getCreatedMs();
    txn.put(bucket, Records.encodeBucket(createdMs));
    deletes.onBucketCreated(txn);
    attachments.create(txn, create.getInitial());
    return new Outcome(ErrorCode.OK, 0, createdMs);
  }
}
