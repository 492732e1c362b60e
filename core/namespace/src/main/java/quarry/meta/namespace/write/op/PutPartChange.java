package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.codec.PartRows;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.UploadRows;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteRefusal;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PutPart;

/**
 * Stores a part, and keeps its upload's sums in step. Only the upload counts towards totals and
 * bills.
 */
final class PutPartChange implements ObjectChange {
  private final Part part;
  private final RowKey upload;
  private final RowKey row;
  private final BlobSharing sharing;

  PutPartChange(ByteString bucket, PutPart put) {
    this.part = put.getPart();
    this.upload = UploadRows.key(bucket, put.getKey(), put.getUploadId());
    this.row = PartRows.key(put.getUploadId(), part.getNumber());
    this.sharing = new BlobSharing(bucket);
  }

  @Override
  public void declare(ReadSet reads) {
    reads.exclusive(upload);
    reads.unlocked(row);
    sharing.declare(reads);
  }

  @Override
  public ErrorCode apply(Transaction txn, long version) throws WriteRefusal {
    byte[] stored = txn.get(upload);
    if (stored == null) {
      return ErrorCode.NO_SUCH_UPLOAD;
    }
    ObjectRecord before = Records.decode(stored);
    byte[] replaced = txn.get(row);
    Part old = replaced == null ? null : PartRows.decode(replaced);
    long size = before.getSize() - (old == null ? 0 : old.getSize()) + part.getSize();
    if (size < 0) {
      throw new WriteRefusal(
          ErrorCode.INVALID_ARGUMENT, "the parts' sizes would come to more than 2^63 - 1");
    }
    long fingerprints =
        UploadRows.fingerprints(before)
            + UploadRows.fingerprint(part)
            - (old == null ? 0 : UploadRows.fingerprint(old));
    ObjectRecord.Builder after =
        before.toBuilder()
            .setSize(size)
            .setPartCount(before.getPartCount() + (old == null ? 1 : 0));
    txn.put(row, PartRows.encode(part, sharing.countsBlobs(txn)));
    txn.put(upload, UploadRows.encode(after, fingerprints, version));
    return ErrorCode.OK;
  }

  @Override
  public int bytes() {
    return upload.bytes().length + part.getSerializedSize();
  }
}
