package quarry.meta.namespace.write.op;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.namespace.write.WriteRefusal;
import quarry.meta.protocol.Attributes;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Patch;

/** Replaces an object's attributes. It gets a new version, and keeps its data and its time. */
final class PatchChange implements ObjectChange {
  private final Patch patch;
  private final ObjectRow key;

  /** Null for the current object. */
  private final @Nullable Long versionId;

  PatchChange(ByteString bucket, Patch patch) {
    this.patch = patch;
    this.versionId = patch.hasVersionId() ? patch.getVersionId() : null;
    this.key = new ObjectRow(bucket, patch.getKey());
  }

  @Override
  public void declare(ReadSet reads) {
    key.declare(reads);
  }

  @Override
  public void readAhead(Transaction txn) {
    key.get(txn, versionId);
  }

  @Override
  public ErrorCode apply(Transaction txn, long version) throws WriteRefusal {
    byte[] old = key.getObject(txn, versionId);
    ErrorCode error =
        Conditions.check(
            old,
            true,
            patch.hasIfMatch() ? patch.getIfMatch() : null,
            patch.hasIfVersion() ? patch.getIfVersion() : null);
    if (error == ErrorCode.OK) {
      ObjectRecord patched =
          Records.decode(requireNonNull(old)).toBuilder()
              .setAttributes(patch.getAttributes())
              .build();
      if (!Attributes.fit(patched)) {
        throw new WriteRefusal(ErrorCode.INVALID_ARGUMENT, Attributes.NO_ROOM);
      }
      key.amend(txn, versionId, Records.encode(patched, version, patched.getModifiedMs()));
    }
    return error;
  }

  @Override
  public boolean bringsTime() {
    return true;
  }

  @Override
  public long modifiedMs(Transaction txn) {
    return Records.modifiedMs(requireNonNull(key.get(txn, versionId)));
  }

  @Override
  public int bytes() {
    return key.keyBytes() + patch.getAttributes().size();
  }

  @Override
  public long touch() {
    return patch.getIfVersion();
  }
}
