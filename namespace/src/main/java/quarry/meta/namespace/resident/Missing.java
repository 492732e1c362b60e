package quarry.meta.namespace.resident;

import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import quarry.meta.namespace.codec.Keys;

/**
 * The ranges of keys that have yet to be copied. The tree has no row within them, and every row
 * outside them. Immutable.
 */
final class Missing {
  static final Missing NOTHING = new Missing(new TreeMap<>(Arrays::compareUnsigned));

  /** The keys from {@code from} and below {@code to}. */
  @SuppressWarnings("ArrayRecordComponent") // Keys are never modified.
  record Range(byte[] from, byte[] to) {
    boolean contains(byte[] key) {
      return !Keys.isBelow(key, from) && Keys.isBelow(key, to);
    }
  }

  /** A range is copied from its start, so its end stays the same. None is empty. */
  private final NavigableMap<byte[], Range> byEnd;

  private Missing(NavigableMap<byte[], Range> byEnd) {
    this.byEnd = byEnd;
  }

  /** Returns the keys of all buckets and objects, in ranges that part at some ascending keys. */
  static Missing everything(List<byte[]> splits) {
    NavigableMap<byte[], Range> ranges = new TreeMap<>(Arrays::compareUnsigned);
    byte[] from = Keys.first(Keys.BUCKET);
    byte[] end = Keys.end(Keys.OBJECT);
    for (byte[] split : splits) {
      if (Keys.isBelow(from, split) && Keys.isBelow(split, end)) {
        ranges.put(split, new Range(from, split));
        from = split;
      }
    }
    ranges.put(end, new Range(from, end));
    return new Missing(ranges);
  }

  boolean isEmpty() {
    return byEnd.isEmpty();
  }

  /** Returns the ranges in key order. */
  Iterable<Range> ranges() {
    return byEnd.values();
  }

  boolean contains(byte[] key) {
    var next = byEnd.higherEntry(key);
    return next != null && next.getValue().contains(key);
  }

  /** Returns the first missing key from {@code from} and below {@code to}, or else {@code to}. */
  byte[] firstIn(byte[] from, byte[] to) {
    var next = byEnd.higherEntry(from);
    byte[] first = next == null ? to : Keys.max(from, next.getValue().from);
    return Keys.isBelow(first, to) ? first : to;
  }

  /** Returns what is missing once one of these ranges has been copied below {@code end}. */
  Missing without(Range range, byte[] end) {
    NavigableMap<byte[], Range> rest = new TreeMap<>(byEnd);
    if (Keys.isBelow(end, range.to)) {
      rest.put(range.to, new Range(end, range.to));
    } else {
      rest.remove(range.to);
    }
    return new Missing(rest);
  }
}
