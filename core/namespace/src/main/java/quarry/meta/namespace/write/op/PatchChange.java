package quarry.meta.namespace.write.op;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.Records;
import quarry.meta.namespace.codec.RowKey;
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
  private final RowKey key;

  PatchChange(ByteString bucket, Patch patch) {
    this.patch = patch;
    this.key = new RowKey(Keys.object(bucket, patch.getKey()));
  }

  @Override
  public void declare(ReadSet reads) {
    reads.exclusive(key);
  }

  @Override
  public ErrorCode apply(Transaction txn, long version) throws WriteRefusal {
    byte[] old = txn.get(key);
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
      txn.put(key, Records.encode(patched, version, patched.getModifiedMs()));
    }
    return error;
  }

  @Override
  public boolean bringsTime() {
    return true;
  }

  @Override
  public long modifiedMs(Transaction txn) {
    return Records.modifiedMs(requireNonNull(txn.get(key)));
  }

  @Override
  public int bytes() {
    return key.bytes().length + patch.getAttributes().size();
  }

  @Override
  public long touch() {
    return patch.getIfVersion();
  }
}
