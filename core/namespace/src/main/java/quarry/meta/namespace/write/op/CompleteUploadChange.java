package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.Iterator;
import java.util.OptionalLong;
import quarry.meta.namespace.codec.PartRows;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.codec.UploadRows;
import quarry.meta.namespace.write.KeyRange;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.CompleteUpload;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.Put;

/**
 * Turns an upload into an object. It changes the same few rows however many parts there are, and
 * reads none of the parts if it names them all.
 */
final class CompleteUploadChange implements ObjectChange {
  private final CompleteUpload complete;
  private final Put conditions;
  private final RowKey upload;
  private final ObjectRow object;
  private final RowKey partSet;
  private final RowKey removal;
  private final long fingerprints;

  CompleteUploadChange(ByteString bucket, CompleteUpload complete) {
    this.complete = complete;
    this.conditions = Writes.asPut(complete);
    this.upload = UploadRows.key(bucket, complete.getKey(), complete.getUploadId());
    this.object = new ObjectRow(bucket, complete.getKey());
    this.partSet = PartRows.PartSet.key(complete.getUploadId());
    this.removal = UploadRows.removalKey(bucket, complete.getKey(), complete.getUploadId());
    this.fingerprints = complete.getPartsList().stream().mapToLong(UploadRows::fingerprint).sum();
  }

  @Override
  public void declare(ReadSet reads) {
    reads.exclusive(upload);
    object.declare(reads);
    reads.unlocked(partSet);
    reads.unlocked(removal);
  }

  @Override
  public long versionFlags(Transaction txn) {
    return VersionOutcomes.ofNewVersion(object, txn);
  }

  @Override
  public ErrorCode apply(Transaction txn, long version) {
    byte[] stored = txn.get(upload);
    if (stored == null) {
      return ErrorCode.NO_SUCH_UPLOAD;
    }
    ErrorCode error = Conditions.check(conditions, object.get(txn));
    if (error != ErrorCode.OK) {
      return error;
    }
    ObjectRecord open = Records.decode(stored);
    OptionalLong size =
        complete.getPartsCount() < open.getPartCount()
            ? keepOnlyNamedParts(txn)
            : complete.getPartsCount() == open.getPartCount()
                    && fingerprints == UploadRows.fingerprints(open)
                ? OptionalLong.of(open.getSize())
                : OptionalLong.empty();
    if (size.isEmpty()) {
      return ErrorCode.INVALID_PART;
    }
    ObjectRecord record =
        open.toBuilder()
            .setEtag(complete.getEtag())
            .setSize(size.getAsLong())
            .setPartCount(complete.getPartsCount())
            .build();
    txn.delete(upload);
    object.put(txn, Records.encode(record, version, txn.timeMs()));
    return ErrorCode.OK;
  }

  /** Returns their size, unless one is missing or differs. */
  private OptionalLong keepOnlyNamedParts(Transaction txn) {
    long id = complete.getUploadId();
    Iterator<byte[]> stored =
        txn.range(new KeyRange(PartRows.key(id, 1), PartRows.end(id)), Limits.PARTS)
            .values()
            .iterator();
    BitSet used = new BitSet();
    long size = 0;
    for (Part named : complete.getPartsList()) {
      Part part = Part.getDefaultInstance();
      while (part.getNumber() < named.getNumber() && stored.hasNext()) {
        part = PartRows.decode(stored.next());
      }
      if (part.getNumber() != named.getNumber() || !part.getEtag().equals(named.getEtag())) {
        return OptionalLong.empty();
      }
      used.set(part.getNumber());
      size += part.getSize();
    }
    txn.put(partSet, new PartRows.PartSet(0, used).encode());
    txn.put(removal, new PartRows.Removal(1, used).encode());
    return OptionalLong.of(size);
  }

  @Override
  public int bytes() {
    return complete.getSerializedSize();
  }
}
