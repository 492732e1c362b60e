package quarry.meta.ledgerview.mirror;

import java.math.BigInteger;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import quarry.meta.ledgerview.view.Table;

/** One batch of exact running sums for the rows of a table of totals. For one thread. */
final class Totals {
  private final PackedKeys keys;
  private final int keyCells;
  private final int sumsPerRow;

  /** For each sum of each row, a long that wraps and then a count of its wraps. */
  private long[] parts = new long[0];

  Totals(Table table) {
    keys = new PackedKeys(table.key());
    keyCells = table.key().size();
    sumsPerRow = table.values().size();
  }

  int size() {
    return keys.size();
  }

  /** Counts an object in, or with a sign of -1 out. The cells are the key and then the amounts. */
  void add(Object[] cells, int sign) {
    int row = keys.numberOf(cells);
    if (at(row, 0) == parts.length) {
      parts = Arrays.copyOf(parts, at(2 * row + 1, 0));
    }
    add(at(row, 0), sign);
    for (int sum = 1; sum < sumsPerRow; sum++) {
      add(at(row, sum), Math.multiplyExact((Long) cells[keyCells + sum - 1], sign));
    }
  }

  /** The rows that change, in key order. Each is made when it is read, so add nothing more. */
  List<Row> rows() {
    List<Integer> order =
        IntStream.range(0, size()).filter(this::changes).boxed().sorted(keys::compare).toList();
    return new AbstractList<>() {
      @Override
      public Row get(int index) {
        return row(order.get(index));
      }

      @Override
      public int size() {
        return order.size();
      }
    };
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

  private Row row(int row) {
    List<Object> sums = new ArrayList<>(sumsPerRow);
    for (int sum = 0; sum < sumsPerRow; sum++) {
      long low = parts[at(row, sum)];
      long wraps = parts[at(row, sum) + 1];
      sums.add(
          wraps == 0
              ? (Object) low
              : BigInteger.valueOf(wraps).shiftLeft(Long.SIZE).add(BigInteger.valueOf(low)));
    }
    return new Row(keys.cells(row), sums);
  }

  private int at(int row, int sum) {
    return 2 * (row * sumsPerRow + sum);
  }
}
