package quarry.meta.protocol;

import com.google.protobuf.ByteString;

/** An object's place in a scan: its bucket's name, a zero byte and its key, in unsigned order. */
public final class ScanPosition {
  private ScanPosition() {}

  public static ByteString of(String bucket, ByteString key) {
    return ByteString.copyFromUtf8(bucket + '\0').concat(key);
  }

  /** Whether a scan that has reached {@code position} has passed this key, present or not. */
  public static boolean isBefore(String bucket, ByteString key, ByteString position) {
    return ByteString.unsignedLexicographicalComparator().compare(of(bucket, key), position) < 0;
  }
}
