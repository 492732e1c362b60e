package quarry.meta.archive;

/** How the data layer learns that one of a bucket's blobs is free. */
enum BlobRule {
  /** Each record is taken for its blob's only holder. */
  SOLE,
  /** The bucket is marked as sharing blobs, and the data layer keeps track of their holders. */
  SHARED,
  /** The leader counts the holders. */
  COUNTED;

  static BlobRule of(boolean isMarked, boolean countsBlobs) {
    return countsBlobs ? COUNTED : isMarked ? SHARED : SOLE;
  }

  /** Whether a holder under each rule can go without freeing the other's blob. */
  boolean mayShareWith(BlobRule other) {
    return this == other && this != SOLE;
  }
}
