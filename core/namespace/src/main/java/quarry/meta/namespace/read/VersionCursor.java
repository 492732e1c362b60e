package quarry.meta.namespace.read;

import java.util.Arrays;
import quarry.meta.namespace.codec.ByteWriter;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.NumberedKeys;
import quarry.meta.namespace.codec.VersionRows;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.Limits;

/**
 * Merges a bucket's objects with its old versions, by key and then newest first. Every row shows
 * its object's stored key. No step passes over rows, so a key with many versions costs no more for
 * each.
 */
final class VersionCursor implements AutoCloseable {
  private final StoreCursor objects;
  private final StoreCursor old;
  private final int nameOffset;

  /** The stored key of the object that {@link #old}'s row belongs to. */
  private final ByteWriter oldKey = new ByteWriter(Limits.KEY_BYTES);

  private boolean hasObject;
  private boolean hasOld;
  private boolean isAtObject;

  /**
   * Starts at the first of the rows between the stored keys of two objects, leaving out the old
   * versions of the first that rank higher than given.
   */
  VersionCursor(StoreView rows, byte[] from, byte[] to, long highestRank) {
    this.nameOffset = Keys.nameOffset(from, from.length);
    this.objects = rows.listingCursor(from, to);
    this.old = rows.cursor(VersionRows.at(from, highestRank), VersionRows.at(to));
    hasObject = objects.next();
    onOldMoved(old.next());
  }

  boolean hasRow() {
    return hasObject || hasOld;
  }

  /** Whether the row is a current object. */
  boolean isAtObject() {
    return isAtObject;
  }

  byte[] key() {
    return isAtObject ? objects.keyBuffer() : oldKey.array();
  }

  int keyLength() {
    return isAtObject ? objects.keyLength() : oldKey.size();
  }

  byte[] value() {
    return (isAtObject ? objects : old).valueBuffer();
  }

  int valueLength() {
    return (isAtObject ? objects : old).valueLength();
  }

  void next() {
    if (isAtObject) {
      hasObject = objects.next();
      choose();
    } else {
      onOldMoved(old.next());
    }
  }

  /**
   * Moves on to the first version of an object's stored key, or of the next. It lies beyond the
   * row.
   */
  void seek(byte[] target) {
    if (hasObject && isBelow(objects.keyBuffer(), objects.keyLength(), target)) {
      hasObject = objects.seek(target);
    }
    if (hasOld && isBelow(oldKey.array(), oldKey.size(), target)) {
      onOldMoved(old.seek(VersionRows.at(target)));
    }
    choose();
  }

  @Override
  public void close() {
    try (objects) {
      old.close();
    }
  }

  private void onOldMoved(boolean found) {
    hasOld = found;
    if (found) {
      NumberedKeys.writeObjectKey(old.keyBuffer(), old.keyLength(), nameOffset, oldKey.clear());
    }
    choose();
  }

  private void choose() {
    isAtObject =
        hasObject
            && (!hasOld
                || Arrays.compareUnsigned(
                        objects.keyBuffer(),
                        nameOffset,
                        objects.keyLength(),
                        oldKey.array(),
                        nameOffset,
                        oldKey.size())
                    <= 0);
  }

  private static boolean isBelow(byte[] key, int length, byte[] other) {
    return Arrays.compareUnsigned(key, 0, length, other, 0, other.length) < 0;
  }
}
