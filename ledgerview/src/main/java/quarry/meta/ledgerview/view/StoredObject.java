package quarry.meta.ledgerview.view;

import com.google.protobuf.ByteString;

/** What a view may know of an object: the fields that snapshots and changes both carry. */
public record StoredObject(
    String bucket,
    ByteString keyBytes,
    long size,
    String etag,
    String storageClass,
    long modifiedMs,
    long version) {

  /** The key, decoded anew on each call. It may hold any character, NUL included. */
  public String key() {
    return keyBytes.toStringUtf8();
  }
}
