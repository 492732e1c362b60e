package quarry.meta.namespace.write.op;

import com.google.protobuf.ByteString;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.namespace.write.ReadSet;
import quarry.meta.namespace.write.Transaction;
import quarry.meta.protocol.wire.Check;
import quarry.meta.protocol.wire.ErrorCode;

/** Makes a batch depend on a key that it does not change. */
final class KeyCheck implements ObjectChange {
  private final Check check;
  private final RowKey key;

  KeyCheck(ByteString bucket, Check check) {
    this.check = check;
    this.key = new RowKey(Keys.object(bucket, check.getKey()));
  }

  /** Only exclusive rows add to a write's weight, and a check reads as much as a put does. */
  @Override
  public void declare(ReadSet reads) {
    reads.exclusive(key);
  }

  @Override
  public ErrorCode apply(Transaction txn, long version) {
    byte[] record = txn.get(key);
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
    return key.bytes().length;
  }

  @Override
  public long touch() {
    return check.getIfVersion();
  }
}
