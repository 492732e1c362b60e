package quarry.meta.namespace.codec;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * The row that exists while a bucket is marked complete, which says that an object exists exactly
 * when its record does. No backup carries it: a restored cluster may name blobs that the store has
 * freed since, so none of its buckets is complete.
 */
public final class CompleteMark {
  private static final byte UNPROVED = 1;

  /** Release 0.5.0 tests only that the row exists, so this value needs no format level. */
  private static final byte PROVED = 2;

  private CompleteMark() {}

  public static byte[] key(ByteString bucket) {
    return RowKind.COMPLETE_MARK.key(bucket);
  }

  public static byte[] value(boolean isProved) {
    return new byte[] {isProved ? PROVED : UNPROVED};
  }

  public static boolean isProved(byte @Nullable [] value) {
    return value != null && value[0] == PROVED;
  }
}
