package quarry.meta.ledgerview.billing;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.math.BigInteger;

/**
 * What one bucket holds in one storage class, and has held in the open period. Times are {@link
 * OpenPeriod#measuredMs}.
 */
final class Account {
  private long objects;
  private BigInteger bytes = BigInteger.ZERO;

  // These two cover the period up to sinceMs.
  private BigInteger byteMs = BigInteger.ZERO;
  private boolean heldObjects;
  private long sinceMs;

  void add(long nowMs, int count, long size) {
    set(nowMs, objects + count, bytes.add(BigInteger.valueOf(size)));
  }

  void set(long nowMs, long newObjects, BigInteger newBytes) {
    byteMs = byteMs(nowMs);
    heldObjects = heldObjects(nowMs);
    sinceMs = nowMs;
    objects = newObjects;
    bytes = newBytes;
  }

  BigInteger byteMs(long nowMs) {
    return nowMs == sinceMs
        ? byteMs
        : byteMs.add(bytes.multiply(BigInteger.valueOf(nowMs - sinceMs)));
  }

  /** Whether it has had an object, even an empty one, for a millisecond or more. */
  boolean heldObjects(long nowMs) {
    return heldObjects || (objects > 0 && nowMs > sinceMs);
  }

  boolean isEmpty() {
    return objects == 0;
  }

  /** Starts a period, and returns whether that changed anything. */
  boolean restart() {
    boolean changed = sinceMs != 0;
    byteMs = BigInteger.ZERO;
    heldObjects = false;
    sinceMs = 0;
    return changed;
  }

  void write(CodedOutputStream out) throws IOException {
    out.writeUInt64NoTag(objects);
    out.writeByteArrayNoTag(bytes.toByteArray());
    out.writeByteArrayNoTag(byteMs.toByteArray());
    out.writeBoolNoTag(heldObjects);
    out.writeUInt64NoTag(sinceMs);
  }

  static Account read(CodedInputStream in) throws IOException {
    Account account = new Account();
    account.objects = in.readUInt64();
    account.bytes = new BigInteger(in.readByteArray());
    account.byteMs = new BigInteger(in.readByteArray());
    account.heldObjects = in.readBool();
    account.sinceMs = in.readUInt64();
    return account;
  }
}
