package quarry.meta.faults.history;

/**
 * An object's record. No two puts of a run have the same etag.
 *
 * @param location in Base64; empty in a listing without full records
 */
public record Item(
    String key, String etag, long size, String storageClass, String location, long version) {
  /** The same record as a write stores it. */
  public Item at(String newKey, long newVersion) {
    return new Item(newKey, etag, size, storageClass, location, newVersion);
  }

  public Item asS3Shows() {
    return new Item(key, etag, size, storageClass, "", 0);
  }

  public Item asListed() {
    return new Item(key, etag, size, storageClass, "", version);
  }
}
