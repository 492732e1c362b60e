package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.codec.PartRows;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.UploadRows;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.AbortUpload;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * Ends an upload, and leaves its parts for the leader to remove. The invariant: whoever aborts an
 * import's upload, and whenever its parts arrived, none of their blobs is announced.
 */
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
    ObjectRecord open = Records.decode(stored);
    if (open.getPartCount() > 0) {
      boolean isImports = open.getContentType().startsWith(Writes.IMPORT_UPLOAD_TYPE);
      txn.put(removal, isImports ? PartRows.Removal.ofBorrowed() : PartRows.Removal.ofAll());
    }
    return ErrorCode.OK;
  }

  @Override
  public int bytes() {
    return upload.bytes().length;
  }
}
