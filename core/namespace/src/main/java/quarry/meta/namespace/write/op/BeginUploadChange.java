package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.UploadRows;
import quarry.meta.namespace.write.KeyRange;
import quarry.meta.namespace.write.KnownClasses;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteRefusal;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.BeginUpload;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;

/** Opens an upload, whose id is the write's version. */
final class BeginUploadChange implements ObjectChange {
  private final ByteString bucket;
  private final BeginUpload begin;
  private final KeyRange others;
  private final BlobSharing sharing;

  BeginUploadChange(ByteString bucket, BeginUpload begin) {
    this.bucket = bucket;
    this.begin = begin;
    this.others =
        KeyRange.withPrefix(Keys.after(UploadRows.start(bucket, begin.getRecord().getKey())));
    this.sharing = new BlobSharing(bucket);
  }

  @Override
  public void declare(ReadSet reads) {
    sharing.declare(reads);
  }

  @Override
  public ErrorCode apply(Transaction txn, long version) throws WriteRefusal {
    KnownClasses.require(txn.settings(), StorageClasses.of(begin.getRecord()));
    if (txn.range(others, Limits.UPLOADS_PER_KEY).size() == Limits.UPLOADS_PER_KEY) {
      throw new WriteRefusal(
          ErrorCode.INVALID_ARGUMENT,
          "the key already has " + Limits.UPLOADS_PER_KEY + " open uploads; abort some");
    }
    sharing.begin(txn);
    ObjectRecord.Builder upload =
        begin.getRecord().toBuilder()
            .clearSize()
            .clearPartCount()
            .clearPlacedMs()
            .clearVersionId()
            .clearNullRank()
            .setUploadId(version)
            .setModifiedMs(modifiedMs(txn));
    txn.insert(
        UploadRows.key(bucket, upload.getKey(), version), UploadRows.encode(upload, 0, version));
    return ErrorCode.OK;
  }

  @Override
  public long modifiedMs(Transaction txn) {
    return begin.getKeepModified() ? begin.getRecord().getModifiedMs() : txn.timeMs();
  }

  @Override
  public int bytes() {
    return begin.getSerializedSize();
  }
}
