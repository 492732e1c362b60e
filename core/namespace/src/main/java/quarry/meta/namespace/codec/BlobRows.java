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

  /**
   * A last byte says that a tenant or an import brought the location, so that a bucket without
   * counts may hold it too.
   */
  public static byte[] encodeCount(long holders, boolean needsProof) {
    ByteWriter out = new ByteWriter(Long.BYTES).varint(holders);
    return (needsProof ? out.u8(1) : out).toArray();
  }

  public static boolean needsProof(byte[] count) {
    ByteReader in = new ByteReader(count);
    in.varint();
    return in.remaining() > 0;
  }

  /** A blob without a row has no holder. One with a count of 0 was freed below format level 4. */
  public static long decodeCount(byte @Nullable [] value) {
    return value == null ? 0 : new ByteReader(value).varint();
  }
}
