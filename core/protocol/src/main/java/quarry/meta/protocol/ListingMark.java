package quarry.meta.protocol;

import com.google.protobuf.ByteString;
import quarry.meta.protocol.wire.Delete;

/**
 * The time of the latest listing that was imported into a bucket. It is kept and read as the
 * tombstone of a reserved key, and a delete marker for that key raises it. Unlike other tombstones,
 * it lasts as long as its bucket.
 */
public final class ListingMark {
  public static final String KEY = "\0listed\0";
  public static final ByteString KEY_BYTES = ByteString.copyFromUtf8(KEY);

  private ListingMark() {}

  public static boolean isRaisedBy(Delete delete) {
    return delete.getIfAbsent() && delete.getKey().equals(KEY_BYTES);
  }
}
