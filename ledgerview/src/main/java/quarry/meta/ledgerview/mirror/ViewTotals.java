package quarry.meta.ledgerview.mirror;

import java.math.BigInteger;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import quarry.meta.ledgerview.view.Table;

/** One batch of exact running sums for the rows of a table of totals. For one thread. */
final class ViewTotals {
  /** A power of two. A scan meets the same few rows many times before it moves on. */
  private static final int RECENT_ROWS = 256;

  /** Multiplying by it carries every bit of a hash into the top ones. */
  private static final int GOLDEN_RATIO = 0x9E3779B9;

  /** The key cells of recent rows, side by side, and those rows' numbers plus one. */
  private final Object[] recentKeys;

  private final int[] recentRows = new int[RECENT_ROWS];
  private final PackedKeys keys;
  private final int keyCells;
  private final int sumsPerRow;

  /** For each sum of each row, a long that wraps and then a count of its wraps. */
  private long[] parts = new long[0];

  ViewTotals(Table table) {
    keys = new PackedKeys(table.key());
    keyCells = table.key().size();
    recentKeys = new Object[RECENT_ROWS * keyCells];
    sumsPerRow = table.values().size();
  }

  int size() {
    return keys.size();
  }

  int keyBytes() {
    return keys.bytes();
  }

  /** Adds amounts, or with a sign of -1 subtracts them. The cells are the key and then those. */
  void add(Object[] cells, int sign, long objects) {
    int row = rowOf(cells);
    if (at(row, 0) == parts.length) {
      parts = Arrays.copyOf(parts, at(2 * row + 1, 0));
    }
    add(at(row, 0), sign * objects);
    for (int sum = 1; sum < sumsPerRow; sum++) {
      add(at(row, sum), Math.multiplyExact((Long) cells[keyCells + sum - 1], sign));
    }
  }

  /** The rows that change, in key order. Each is made when it is read, so add nothing more. */
  List<ViewRow> rows() {
    List<Integer> order =
        IntStream.range(0, size()).filter(this::changes).boxed().sorted(keys::compare).toList();
    return new AbstractList<>() {
      @Override
      public ViewRow get(int index) {
        return row(order.get(index));
      }

      @Override
      public int size() {
        return order.size();
      }
    };
  }

  /** Comparing cells is much cheaper than packing them. */
  private int rowOf(Object[] cells) {
    int hash = 0;
    for (int i = 0; i < keyCells; i++) {
      hash = (hash + Objects.hashCode(cells[i])) * GOLDEN_RATIO;
    }
    int slot = hash >>> Integer.numberOfLeadingZeros(RECENT_ROWS - 1);
    int from = slot * keyCells;
    if (recentRows[slot] == 0
        || !Arrays.equals(recentKeys, from, from + keyCells, cells, 0, keyCells)) {
      recentRows[slot] = keys.numberOf(cells) + 1;
      System.arraycopy(cells, 0, recentKeys, from, keyCells);
    }
    return recentRows[slot] - 1;
  }

  private void add(int at, long amount) {
    long before = parts[at];
    parts[at] += amount;
    if (amount < 0 ? parts[at] > before : parts[at] < before) {
      parts[at + 1] += Long.signum(amount);
    }
  }

  private boolean changes(int row) {
    for (int at = at(row, 0); at < at(row + 1, 0); at++) {
      if (parts[at] != 0) {
        return true;
      }
    }
    return false;
  }

  private ViewRow row(int row) {
    List<Object> sums = new ArrayList<>(sumsPerRow);
    for (int sum = 0; sum < sumsPerRow; sum++) {
      long low = parts[at(row, sum)];
      long wraps = parts[at(row, sum) + 1];
      sums.add(
          wraps == 0
              ? (Object) low
              : BigInteger.valueOf(wraps).shiftLeft(Long.SIZE).add(BigInteger.valueOf(low)));
    }
    return new ViewRow(keys.cells(row), sums);
  }

  private int at(int row, int sum) {
    return 2 * (row * sumsPerRow + sum);
  }
}
