package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.PartRows;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.UploadRows;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteRefusal;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;

/**
 * Gives the object of a put its parts: those that an import lists or has uploaded, or those that it
 * already has.
 */
final class PutParts {
  private final ObjectRecord record;
  private final BlobSharing sharing;

  /** The open upload that the record would be made of. */
  private final RowKey upload;

  PutParts(ByteString bucket, ObjectRecord record) {
    this.record = record;
    this.upload = UploadRows.key(bucket, record.getKey(), record.getUploadId());
    this.sharing = new BlobSharing(bucket);
  }

  void declare(ReadSet reads) {
    sharing.declare(reads);
    if (mayEndUpload()) {
      reads.exclusive(upload);
    }
  }

  private boolean mayEndUpload() {
    return record.getPartListCount() == 0 && record.getPartCount() > 0;
  }

  /**
   * A program that knows nothing of parts changes an object's class or metadata by putting back
   * what it has read. Such a record names no data, but has the old size and etag, and must keep the
   * parts. Returns null for any other.
   */
  static @Nullable ObjectRecord keptFrom(byte[] old, ObjectRecord record) {
    if (!Records.hasFlaggedFields(old) || Records.size(old) != record.getSize()) {
      return null;
    }
    ObjectRecord stored = Records.decode(old);
    return stored.getUploadId() == 0 || !stored.getEtag().equals(record.getEtag())
        ? null
        : record.toBuilder()
            .setUploadId(stored.getUploadId())
            .setPartCount(stored.getPartCount())
            .build();
  }

  /** Returns the record to store in place of the old one. */
  ObjectRecord attach(Transaction txn, byte @Nullable [] old) throws WriteRefusal {
    if (record.getPartListCount() > 0) {
      boolean isCounted = sharing.countsBlobs(txn);
      sharing.begin(txn);
      long id = txn.newVersion();
      record
          .getPartListList()
          .forEach(
              part ->
                  txn.insert(PartRows.key(id, part.getNumber()), PartRows.encode(part, isCounted)));
      txn.insert(PartRows.PartSet.key(id), PartRows.PartSet.decode(null).encode());
      return record.toBuilder().setUploadId(id).setPartCount(record.getPartListCount()).build();
    }
    byte[] open = mayEndUpload() ? txn.get(upload) : null;
    if (open != null
        && Records.size(open) == record.getSize()
        && Records.decode(open).getPartCount() == record.getPartCount()) {
      txn.delete(upload);
      return record;
    }
    ObjectRecord stored = old == null ? ObjectRecord.getDefaultInstance() : Records.decode(old);
    if (stored.getUploadId() != record.getUploadId() || stored.getSize() != record.getSize()) {
      throw new WriteRefusal(
          ErrorCode.INVALID_ARGUMENT,
          "the record is made of parts that the key's object does not have, or has another size;"
              + " use copy to share parts");
    }
    return record.toBuilder().setPartCount(stored.getPartCount()).build();
  }
}
