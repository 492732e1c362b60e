package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.protocol.wire.Check;
import quarry.meta.protocol.wire.ErrorCode;

/** Makes a batch depend on a key that it does not change. */
final class KeyCheck implements ObjectChange {
  private final Check check;
  private final ObjectRow key;

  KeyCheck(ByteString bucket, Check check) {
    this.check = check;
    this.key = new ObjectRow(bucket, check.getKey());
  }

  /** Only exclusive rows add to a write's weight, and a check reads as much as a put does. */
  @Override
  public void declare(ReadSet reads) {
    key.declare(reads);
  }

  @Override
  public ErrorCode apply(Transaction txn, long version) {
    byte[] record = key.get(txn);
    return check.getIfAbsent() && record != null
        ? ErrorCode.PRECONDITION_FAILED
        : Conditions.check(
            record,
            check.getIfExists(),
            check.hasIfMatch() ? check.getIfMatch() : null,
            check.hasIfVersion() ? check.getIfVersion() : null);
  }

  @Override
  public int bytes() {
    return key.keyBytes();
  }

  @Override
  public long touch() {
    return check.getIfVersion();
  }
}
