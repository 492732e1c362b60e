package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.write.KnownClasses;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteRefusal;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.CallerAge;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Versioning;

/** Stores an object's record. */
final class PutChange implements ObjectChange {
  private final Put put;
  private final CallerAge age;
  private final ObjectRow key;

  /** With no version or time yet. */
  private final byte[] record;

  private final boolean hasClassOfS3;
  private final boolean hasData;

  /** Null unless the put is an import's. */
  private final @Nullable DeleteTracker deletes;

  /** Null unless the object is made of parts. */
  private final @Nullable PutParts parts;

  PutChange(ByteString bucket, Put put, CallerAge age) {
    this.age = age;
    this.parts =
        put.getRecord().getUploadId() != 0 || put.getRecord().getPartListCount() > 0
            ? new PutParts(bucket, put.getRecord())
            : null;
    this.put = put;
    this.hasData = !put.getRecord().getLocation().isEmpty() || put.getRecord().hasBody();
    this.deletes = put.hasIfDeletes() ? new DeleteTracker(bucket) : null;
    this.key = new ObjectRow(bucket, put.getRecord().getKey());
    this.record = Records.encode(put.getRecord(), 0, 0);
    this.hasClassOfS3 = StorageClasses.OF_S3.contains(StorageClasses.of(put.getRecord()));
  }

  @Override
  public void declare(ReadSet reads) {
    key.declare(reads);
    if (parts != null) {
      parts.declare(reads);
    }
    if (deletes != null) {
      deletes.declare(reads);
    }
  }

  @Override
  public void readAhead(Transaction txn) {
    if (put.getKeepVersion()) {
      key.readToInsert(txn, record);
    } else {
      key.readToReplace(txn);
    }
  }

  @Override
  public long versionFlags(Transaction txn) {
    return put.getKeepVersion() ? 0 : VersionOutcomes.ofNewVersion(key, txn);
  }

  @Override
  public ErrorCode apply(Transaction txn, long version) throws WriteRefusal {
    if (!hasClassOfS3) {
      KnownClasses.require(txn.settings(), put.getRecord().getStorageClass());
    }
    byte[] old = key.get(txn);
    if (deletes != null && !deletes.isAsSeen(txn, put.getRecord().getKey(), put.getIfDeletes())) {
      return ErrorCode.PRECONDITION_FAILED;
    }
    ErrorCode error = Conditions.check(put, old);
    if (error == ErrorCode.OK && put.getKeepVersion()) {
      return insertVersion(txn, version);
    } else if (error == ErrorCode.OK) {
      key.put(txn, stamped(txn, old, version));
    }
    return error;
  }

  private ErrorCode insertVersion(Transaction txn, long version) throws WriteRefusal {
    if (key.versioning(txn) == Versioning.UNVERSIONED) {
      throw new WriteRefusal(
          ErrorCode.INVALID_ARGUMENT, "the bucket keeps no versions; enable versioning first");
    } else if (VersionIds.rank(put.getRecord()) >= version) {
      throw new WriteRefusal(
          ErrorCode.INVALID_ARGUMENT,
          "the version's id is above the cluster's own; reserve it first");
    } else if (!key.readToInsert(txn, record)) {
      return ErrorCode.PRECONDITION_FAILED;
    }
    key.insertVersion(txn, stamped(txn, null, version));
    return ErrorCode.OK;
  }

  private byte[] stamped(Transaction txn, byte @Nullable [] old, long version) throws WriteRefusal {
    long placedMs = age == CallerAge.CURRENT_CALLER ? 0 : OldWriter.admit(put, old);
    ObjectRecord withParts =
        parts != null
            ? parts.attach(txn, old)
            : hasData || old == null ? null : PutParts.keptFrom(old, put.getRecord());
    if (withParts == null && placedMs == 0) {
      return Records.restamp(record, version, modifiedMs(txn));
    }
    ObjectRecord whole = withParts == null ? put.getRecord() : withParts;
    return Records.encode(
        placedMs == 0 ? whole : whole.toBuilder().setPlacedMs(placedMs).build(),
        version,
        modifiedMs(txn));
  }

  @Override
  public long modifiedMs(Transaction txn) {
    return put.getKeepModified() ? put.getRecord().getModifiedMs() : txn.timeMs();
  }

  @Override
  public boolean bringsTime() {
    return put.getKeepModified();
  }

  @Override
  public int bytes() {
    // The record may hold its etag packed.
    return key.keyBytes()
        + record.length
        + put.getRecord().getEtag().length()
        + (parts == null ? 0 : put.getSerializedSize());
  }

  @Override
  public long touch() {
    return put.getIfVersion() + record[record.length / 2] + record[record.length - 1];
  }
}
