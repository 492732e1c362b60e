package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.BucketConfigs;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;

/** Whether one bucket's records may share blobs, and whether those are counted. */
final class BlobSharing {
  private final RowKey mark;
  private final RowKey config;

  BlobSharing(ByteString bucket) {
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

  /** From now on, callers that take each record for its blob's only holder are refused. */
  void begin(Transaction txn) {
    if (!hasBegun(txn)) {
      txn.put(mark, BlobRows.mark());
    }
  }
}
