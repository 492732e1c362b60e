package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Lays out the rows that say which buckets share blobs, and how many holders each blob has. */
public final class BlobRows {
  private BlobRows() {}

  public static RowKey markKey(ByteString bucket) {
    return new RowKey(RowKind.OBJECT_MODEL_MARK.key(bucket));
  }

  public static byte[] mark() {
    return new byte[] {1};
  }

  /**
   * The mark of a bucket whose removals wait {@linkplain RemovalWait#FOR_MIGRATION for a
   * migration}.
   */
  public static byte[] deferringMark() {
    return new byte[] {2};
  }

  public static boolean isDeferring(byte @Nullable [] mark) {
    return Arrays.equals(mark, deferringMark());
  }

  public static RowKey countKey(ByteString location) {
    return new RowKey(RowKind.BLOB_COUNT.key(location));
  }

  public static byte[] encodeCount(long holders) {
    return new ByteWriter(Long.BYTES).varint(holders).toArray();
  }

  /** A last byte says that a tenant brought the location. */
  public static byte[] encodeCount(long holders, boolean isFromTenant) {
    return isFromTenant
        ? new ByteWriter(Long.BYTES).varint(holders).u8(1).toArray()
        : encodeCount(holders);
  }

  public static boolean isFromTenant(byte[] count) {
    ByteReader in = new ByteReader(count);
    in.varint();
    return in.remaining() > 0;
  }

  /** A blob without a row has no holder. */
  public static long decodeCount(byte @Nullable [] value) {
    return value == null ? 0 : new ByteReader(value).varint();
  }
}
