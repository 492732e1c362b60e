package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.BucketTotals;

/**
 * A number of objects and of bytes, or a change in them. Each size has 63 bits, so the bytes have
 * 128. It is mutable, since the deciding thread adds to one for every write.
 */
public final class Amount {
  private long objects;
  private long lowBytes;
  private long highBytes;

  static Amount read(ByteReader in) {
    Amount amount = new Amount();
    amount.objects = in.varint();
    amount.lowBytes = in.varint();
    amount.highBytes = in.varint();
    return amount;
  }

  void write(ByteWriter out) {
    out.varint(objects).varint(lowBytes).varint(highBytes);
  }

  public void add(long moreObjects, long moreBytes) {
    add(moreObjects, moreBytes, moreBytes >> (Long.SIZE - 1));
  }

  public void add(Amount other) {
    add(other.objects, other.lowBytes, other.highBytes);
  }

  private void add(long moreObjects, long low, long high) {
    objects += moreObjects;
    lowBytes += low;
    highBytes += high + (Long.compareUnsigned(lowBytes, low) < 0 ? 1 : 0);
  }

  /** Adds what a row gains as its value changes. Null stands for absent. */
  public void addChange(RowCodec.Counted codec, byte @Nullable [] before, byte @Nullable [] after) {
    if (before != null) {
      add(-codec.countedObjects(before), -codec.countedBytes(before));
    }
    if (after != null) {
      add(codec.countedObjects(after), codec.countedBytes(after));
    }
  }

  public boolean hasMoreObjectsThan(long limit) {
    return objects > limit;
  }

  /** Takes a limit that is not negative. */
  public boolean hasMoreBytesThan(long limit) {
    return highBytes > 0 || (highBytes == 0 && Long.compareUnsigned(lowBytes, limit) > 0);
  }

  /** It must not be negative. */
  public BucketTotals toWire() {
    ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES).putLong(highBytes).putLong(lowBytes);
    return BucketTotals.newBuilder()
        .setObjects(objects)
        .setBytes(ByteString.copyFrom(new BigInteger(1, bytes.array()).toByteArray()))
        .build();
  }
}
