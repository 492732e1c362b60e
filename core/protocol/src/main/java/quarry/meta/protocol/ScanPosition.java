package quarry.meta.protocol;

import com.google.protobuf.ByteString;

/** An object's place in a scan: its bucket's name, a zero byte and its key, in unsigned order. */
public final class ScanPosition {
  private ScanPosition() {}

  public static ByteString of(String bucket, ByteString key) {
    return ByteString.copyFromUtf8(bucket + '\0').concat(key);
  }
}
