package quarry.meta.namespace.write;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import quarry.meta.namespace.codec.RowKey;

/**
 * The start of one range of a {@link ReadSet}. Its parts may come from different views: every
 * change since the write's reads began is in {@link PendingRows}, and overrides what was read.
 */
final class RangeRead {
  final KeyRange keys;

  /** The stored rows below {@link #next}, less some that pending writes delete. */
  final NavigableMap<RowKey, byte[]> stored = new TreeMap<>();

  /** Where reading goes on; the range's end once all of it has been read. */
  RowKey next;

  /** How many rows the write asks for. */
  int limit;

  RangeRead(KeyRange keys) {
    this.keys = keys;
    this.next = keys.from();
  }

  /** Whether enough has been read for {@link #current}. */
  boolean isRead(PendingRows pending) {
    stored.keySet().removeIf(pending::isDeleted);
    return stored.size() >= limit || next.equals(keys.to());
  }

  /** Returns the first rows of the range, as the next decision must see them. */
  NavigableMap<RowKey, byte[]> current(PendingRows pending) {
    NavigableMap<RowKey, byte[]> rows = new TreeMap<>();
    var live = pending.liveIn(new KeyRange(keys.from(), next)).entrySet().iterator();
    while (rows.size() < limit && live.hasNext()) {
      Map.Entry<RowKey, byte[]> row = live.next();
      rows.put(row.getKey(), row.getValue());
    }
    stored.forEach(rows::putIfAbsent);
    while (rows.size() > limit) {
      rows.pollLastEntry();
    }
    return rows;
  }
}
