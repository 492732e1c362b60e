package quarry.meta.ledgerview.billing;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.mirror.ViewRow;

/**
 * What one bucket holds in one storage class, and has held in the open period. Times are {@link
 * OpenPeriod#measuredMs}.
 *
 * <p>Each sum is a long plus a BigInteger that takes over whatever would overflow it. So most
 * changes allocate nothing, which matters since accounts live long and a change meets any of them.
 */
final class Account {
  final String storageClass;

  /** The same bucket's account for another class. */
  @Nullable Account next;

  private long objects;
  private long bytes;
  private BigInteger moreBytes = BigInteger.ZERO;

  // These cover the period up to sinceMs.
  private long byteMs;
  private BigInteger moreByteMs = BigInteger.ZERO;
  private boolean heldObjects;
  private long sinceMs;

  Account(String storageClass, @Nullable Account next) {
    this.storageClass = storageClass;
    this.next = next;
  }

  void add(long nowMs, int count, long size) {
    accrue(nowMs);
    objects += count;
    try {
      bytes = Math.addExact(bytes, size);
    } catch (ArithmeticException overflow) {
      setBytes(bytes().add(BigInteger.valueOf(size)));
    }
  }

  void set(long nowMs, long newObjects, BigInteger newBytes) {
    accrue(nowMs);
    objects = newObjects;
    setBytes(newBytes);
  }

  BigInteger byteMs(long nowMs) {
    BigInteger recent = bytes().multiply(BigInteger.valueOf(nowMs - sinceMs));
    return moreByteMs.add(BigInteger.valueOf(byteMs)).add(recent);
  }

  /**
   * Whether it has had an object, even an empty one, or an upload's bytes, for a millisecond or
   * more.
   */
  boolean heldObjects(long nowMs) {
    return heldObjects || (!isEmpty() && nowMs > sinceMs);
  }

  /** Its objects and bytes. */
  List<Object> holding() {
    return List.of(objects, ViewRow.narrow(bytes()));
  }

  boolean isEmpty() {
    // The two parts of the bytes can cancel each other.
    return objects == 0 && bytes().signum() == 0;
  }

  /** Starts a period, and returns whether that changed anything. */
  boolean restart() {
    boolean changed = sinceMs != 0;
    byteMs = 0;
    moreByteMs = BigInteger.ZERO;
    heldObjects = false;
    sinceMs = 0;
    return changed;
  }

  private void accrue(long nowMs) {
    long heldMs = nowMs - sinceMs;
    long sum = byteMs + bytes * heldMs;
    // With both factors and the product below 2^63, only the addition is left to wrap.
    boolean fits = Math.multiplyHigh(bytes, heldMs) == 0 && bytes * heldMs >= 0 && sum >= 0;
    if (fits && moreBytes.signum() == 0) {
      byteMs = sum;
    } else {
      moreByteMs = byteMs(nowMs);
      byteMs = 0;
    }
    heldObjects = heldObjects(nowMs);
    sinceMs = nowMs;
  }

  private BigInteger bytes() {
    return moreBytes.add(BigInteger.valueOf(bytes));
  }

  private void setBytes(BigInteger total) {
    boolean fits = total.bitLength() < Long.SIZE;
    bytes = fits ? total.longValue() : 0;
    moreBytes = fits ? BigInteger.ZERO : total;
  }

  /** Writes all but the class. */
  void write(CodedOutputStream out) throws IOException {
    boolean isLarge = moreBytes.signum() != 0 || moreByteMs.signum() != 0;
    out.writeUInt64NoTag(objects);
    out.writeUInt64NoTag(bytes);
    out.writeUInt64NoTag(byteMs);
    out.writeUInt64NoTag(sinceMs << 2 | (heldObjects ? 2 : 0) | (isLarge ? 1 : 0));
    if (isLarge) {
      out.writeByteArrayNoTag(moreBytes.toByteArray());
      out.writeByteArrayNoTag(moreByteMs.toByteArray());
    }
  }

  void read(CodedInputStream in) throws IOException {
    objects = in.readUInt64();
    bytes = in.readUInt64();
    byteMs = in.readUInt64();
    long timeAndFlags = in.readUInt64();
    sinceMs = timeAndFlags >>> 2;
    heldObjects = (timeAndFlags & 2) != 0;
    if ((timeAndFlags & 1) != 0) {
      moreBytes = new BigInteger(in.readByteArray());
      moreByteMs = new BigInteger(in.readByteArray());
    }
  }
}
