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

  /** An object as it is shown to a view that {@link View#needsOnlyUsage}. */
  public static StoredObject usage(String bucket, ByteString key, long size, String storageClass) {
    return new StoredObject(bucket, key, size, "", storageClass, 0, 0);
  }

  /** The key, decoded anew on each call. It may hold any character, NUL included. */
  public String key() {
    return keyBytes.toStringUtf8();
  }
}
