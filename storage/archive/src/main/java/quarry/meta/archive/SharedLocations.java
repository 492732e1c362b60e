package quarry.meta.archive;

/**
 * What an export of deleted objects does with one whose location another key has too, in a bucket
 * that is not marked as sharing blobs. The archive cannot tell a program that moves data by a put
 * and a delete from one that keeps many objects at one location.
 */
public enum SharedLocations {
  REFUSE,
  /** The data had moved, so only its last holder counts. */
  SKIP,
  /** The data layer allows several records of one location. */
  KEEP;

  /** Returns if the deleted key is to be left out. Both names are BUCKET/KEY. */
  void requireSkip(String deleted, String other) {
    if (this != SKIP) {
      throw new IllegalArgumentException(
          "the deleted '%s' has the same location as '%s'. If your programs move data by a put and a delete, add --shared-locations skip. If several objects may safely have one location, add --shared-locations keep"
              .formatted(deleted, other));
    }
  }
}
