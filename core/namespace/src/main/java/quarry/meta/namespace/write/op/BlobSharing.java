package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.BucketConfigs;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.state.RemovedBuckets;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;

/** Whether one bucket's records may share blobs, and whether those are counted. */
final class BlobSharing {
  private final ByteString bucket;
  private final RowKey mark;
  private final RowKey config;

  BlobSharing(ByteString bucket) {
    this.bucket = bucket;
    this.mark = BlobRows.markKey(bucket);
    this.config = BucketConfigs.key(bucket);
  }

  void declare(ReadSet reads) {
    reads.unlocked(mark);
    reads.unlocked(config);
  }

  boolean countsBlobs(Transaction txn) {
    return BucketConfigs.decode(txn.get(config)).getCountBlobs();
  }

  boolean hasBegun(Transaction txn) {
    return txn.get(mark) != null;
  }

  /**
   * The blobs may live on in other buckets, so the name keeps the mark. The row itself must go: a
   * leader of release 0.4.0 takes a bucket that it creates for unmarked.
   */
  void onBucketDeleted(Transaction txn) {
    if (hasBegun(txn) && !RemovedBuckets.mayHaveShared(txn.settings(), bucket)) {
      txn.setSettings(RemovedBuckets.withShared(txn.settings(), bucket));
    }
  }

  void onBucketCreated(Transaction txn) {
    if (RemovedBuckets.mayHaveShared(txn.settings(), bucket)) {
      begin(txn);
    }
  }

  /** From now on, callers that take each record for its blob's only holder are refused. */
  void begin(Transaction txn) {
    if (!hasBegun(txn)) {
      txn.put(mark, BlobRows.mark());
    }
  }
}
