package quarry.meta.namespace.read;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.store.StoreCursor;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.protocol.wire.ListObjects;

/**
 * The stored keys that a listing has yet to look at, and how its delimiter folds them into common
 * prefixes.
 */
final class ListRange {
  private final byte[] prefix;
  private final byte[] delimiter;
  private final byte[] to;
  private byte[] from;

  ListRange(ListObjects request, ByteString startAfter) {
    this.prefix = Keys.object(request.getBucketBytes(), request.getPrefix());
    this.delimiter = request.getDelimiter().toByteArray();
    this.to = Keys.afterPrefix(prefix, prefix.length);
    this.from =
        startAfter.isEmpty()
            ? prefix
            : Keys.max(prefix, positionAfter(Keys.object(request.getBucketBytes(), startAfter)));
  }

  boolean isEmpty() {
    return !Keys.isBelow(from, to);
  }

  byte[] from() {
    return from;
  }

  byte[] to() {
    return to;
  }

  /** Whether a stored key is under the prefix, and in no common prefix. */
  boolean listsByName(byte[] key) {
    return Keys.startsWith(key, key.length, prefix, prefix.length)
        && commonPrefixEnd(key, key.length) < 0;
  }

  StoreCursor open(StoreView rows) {
    return rows.listingCursor(from, to);
  }

  /** Leaves out everything up to and including this key or common prefix. */
  void skipThrough(byte[] entry) {
    from = positionAfter(entry);
  }

  /** Returns the end of the first delimiter after the prefix, or -1 if there is none. */
  int commonPrefixEnd(byte[] key, int length) {
    int size = delimiter.length;
    for (int i = prefix.length; size > 0 && i + size <= length; i++) {
      if (key[i] == delimiter[0] && Arrays.equals(key, i, i + size, delimiter, 0, size)) {
        return i + size;
      }
    }
    return -1;
  }

  /** A key under a common prefix hides all of that prefix, which is not greater than the key. */
  private byte[] positionAfter(byte[] key) {
    boolean underPrefix = Keys.startsWith(key, key.length, prefix, prefix.length);
    int end = underPrefix ? commonPrefixEnd(key, key.length) : -1;
    return end < 0 ? Keys.after(key) : Keys.afterPrefix(key, end);
  }
}
