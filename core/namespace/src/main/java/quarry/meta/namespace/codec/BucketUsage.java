package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * A bucket's id and totals, stored as four varints and then the key of {@link #countedBelow}. A
 * bucket from before format level 3 has no such row until it is counted or updated.
 *
 * @param countedBelow null once the totals are whole. Until then they cover the rows below this key
 */
public record BucketUsage(long id, Amount totals, @Nullable RowKey countedBelow) {
  public static RowKey key(ByteString bucket) {
    return new RowKey(RowKind.BUCKET_USAGE.key(bucket));
  }

  public static BucketUsage ofNewBucket(long id) {
    return new BucketUsage(id, new Amount(), null);
  }

  /** Without a row, the id is 0 and nothing is counted. */
  public static BucketUsage decode(ByteString bucket, byte @Nullable [] value) {
    if (value == null) {
      return new BucketUsage(0, new Amount(), new RowKey(Keys.object(bucket, ByteString.EMPTY)));
    }
    ByteReader in = new ByteReader(value);
    return new BucketUsage(
        in.varint(),
        Amount.read(in),
        in.remaining() == 0 ? null : new RowKey(in.raw(in.remaining())));
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter(32).varint(id);
    totals.write(out);
    return (countedBelow == null ? out : out.raw(countedBelow.bytes())).toArray();
  }

  public boolean isCounted() {
    return countedBelow == null;
  }

  /** Whether the totals cover the row with this key. */
  public boolean covers(RowKey key) {
    return countedBelow == null || key.compareTo(countedBelow) < 0;
  }

  /**
   * Adds what the row lacks, if anything. The row of a bucket that is being counted lacks nothing.
   */
  public BucketUsage plus(@Nullable Amount unlogged) {
    if (unlogged != null && isCounted()) {
      totals.add(unlogged);
    }
    return this;
  }

  public BucketUsage withId(long newId) {
    return new BucketUsage(newId, totals, countedBelow);
  }
}
