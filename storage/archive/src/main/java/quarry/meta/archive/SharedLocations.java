package quarry.meta.archive;

import quarry.meta.protocol.Texts;

/**
 * What an export of deleted objects does with one that was not the last holder of its blobs, by
 * {@link LocationClashes}. The archive cannot tell a program that moves data by a put and a delete
 * from one that keeps many objects at one location.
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
          describe(deleted, other)
              + ". If your programs move data by a put and a delete, add --shared-locations skip."
              + " If several objects may safely have one location, add --shared-locations keep");
    }
  }

  static String describe(String deleted, String other) {
    return "the deleted '%s' has the same location as '%s'"
        .formatted(Texts.escape(deleted), Texts.escape(other));
  }
}
