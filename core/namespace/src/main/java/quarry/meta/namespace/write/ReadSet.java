package quarry.meta.namespace.write;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import quarry.meta.namespace.codec.RowKey;

/**
 * The rows and ranges that one write reads.
 *
 * <p>A decision always sees current values, with or without locks. Locks only keep writes in the
 * order in which they arrived, although one's reads may take longer than another's.
 */
public final class ReadSet {
  /** Up to this many rows are found faster without a map. */
  private static final int MAX_UNINDEXED_ROWS = 8;

  /** The objects around a declared key, and its share of the change that made it. */
  private static final int KEY_BYTES = 128;

  private int declaredBytes;
  private final List<RowRead> rows = new ArrayList<>(2);
  private @Nullable Map<RowKey, RowRead> byKey;
  private Map<KeyRange, RangeRead> ranges = Map.of();

  ReadSet() {}

  /** Reads a row that the write may change. It keeps its order with all writes that lock it. */
  public void exclusive(RowKey key) {
    declare(key).lock = RowRead.Lock.EXCLUSIVE;
  }

  /** Reads a row, such as its bucket's. It keeps its order with those that lock it exclusively. */
  public void shared(RowKey key) {
    RowRead row = declare(key);
    if (row.lock == RowRead.Lock.NONE) {
      row.lock = RowRead.Lock.SHARED;
    }
  }

  /** Reads a row that needs no lock, such as one that belongs to an object that is locked. */
  public void unlocked(RowKey key) {
    declare(key);
  }

  /** The memory of the keys that were declared. Equal ones count each time, as they are copies. */
  int declaredBytes() {
    return declaredBytes;
  }

  private RowRead declare(RowKey key) {
    declaredBytes += KEY_BYTES + key.bytes().length;
    return row(key);
  }

  List<RowRead> rows() {
    return rows;
  }

  Collection<RangeRead> ranges() {
    return ranges.isEmpty() ? List.of() : ranges.values();
  }

  /** Adds the row, unread, if it is new. */
  RowRead row(RowKey key) {
    RowRead row = find(key);
    return row != null ? row : add(key);
  }

  /** Adds the range, unread, if it is new. */
  RangeRead range(KeyRange keys) {
    if (ranges.isEmpty()) {
      ranges = new LinkedHashMap<>();
    }
    return ranges.computeIfAbsent(keys, RangeRead::new);
  }

  @Nullable RowRead find(RowKey key) {
    if (byKey != null) {
      return byKey.get(key);
    }
    for (int i = 0; i < rows.size(); i++) {
      RowRead row = rows.get(i);
      if (row.key.hash() == key.hash() && row.key.equals(key)) {
        return row;
      }
    }
    return null;
  }

  private RowRead add(RowKey key) {
    RowRead added = new RowRead(key);
    rows.add(added);
    if (byKey != null) {
      byKey.put(key, added);
    } else if (rows.size() > MAX_UNINDEXED_ROWS) {
      byKey = new HashMap<>();
      for (RowRead row : rows) {
        byKey.put(row.key, row);
      }
    }
    return added;
  }
}
