package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.codec.PartRows;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.UploadRows;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.protocol.wire.AbortUpload;
import quarry.meta.protocol.wire.ErrorCode;

/** Ends an upload, and leaves its parts for the leader to remove. */
final class AbortUploadChange implements ObjectChange {
  private final RowKey upload;
  private final RowKey removal;

  AbortUploadChange(ByteString bucket, AbortUpload abort) {
    this.upload = UploadRows.key(bucket, abort.getKey(), abort.getUploadId());
    this.removal = UploadRows.removalKey(bucket, abort.getKey(), abort.getUploadId());
  }

  @Override
  public void declare(ReadSet reads) {
    reads.exclusive(upload);
    reads.unlocked(removal);
  }

  @Override
  public ErrorCode apply(Transaction txn, long version) {
    byte[] stored = txn.get(upload);
    if (stored == null) {
      return ErrorCode.NO_SUCH_UPLOAD;
    }
    txn.delete(upload);
    if (Records.decode(stored).getPartCount() > 0) {
      txn.put(removal, PartRows.Removal.ofAll());
    }
    return ErrorCode.OK;
  }

  @Override
  public int bytes() {
    return upload.bytes().length;
  }
}
