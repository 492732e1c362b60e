package quarry.meta.ledgerview.mirror;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.view.Table;

/**
 * A row of a view, or a change to one. Cells are Strings and Longs, and BigIntegers only for sums
 * that no Long holds.
 *
 * <p>As a change to totals, the values are amounts to add, the count of objects first. As a change
 * to a per-object table they replace the row's, and no values at all remove it.
 */
public record ViewRow(List<Object> key, List<Object> values) {

  /** The key's cells, then the values'. */
  public List<Object> cells() {
    List<Object> cells = new ArrayList<>(key.size() + values.size());
    cells.addAll(key);
    cells.addAll(values);
    return cells;
  }

  /**
   * What this change leaves of a stored row. Null stands for no row. An amount that is left without
   * objects stays: it is of open uploads, or shows that the row was wrong before.
   */
  public @Nullable ViewRow appliedTo(@Nullable ViewRow stored, Table table) {
    if (table.kind() == Table.Kind.PER_OBJECT) {
      return values.isEmpty() ? null : this;
    }
    List<Object> sums =
        stored == null
            ? values
            : IntStream.range(0, values.size())
                .mapToObj(i -> narrow(widen(values.get(i)).add(widen(stored.values.get(i)))))
                .toList();
    return sums.stream().allMatch(sum -> sum.equals(0L)) ? null : new ViewRow(key, sums);
  }

  /** The cell for a whole number of any size. */
  public static Object narrow(BigInteger number) {
    return number.bitLength() < Long.SIZE ? (Object) number.longValue() : number;
  }

  /** The number in a cell that {@link #narrow} made. */
  public static BigInteger widen(Object cell) {
    return cell instanceof BigInteger big ? big : BigInteger.valueOf((Long) cell);
  }

  /** Orders keys as both databases do: numbers by value, and text by its UTF-8 bytes. */
  public static int compareKeys(List<Object> a, List<Object> b) {
    for (int i = 0; i < a.size(); i++) {
      int order =
          a.get(i) instanceof Long number
              ? number.compareTo((Long) b.get(i))
              : compareText((String) a.get(i), (String) b.get(i));
      if (order != 0) {
        return order;
      }
    }
    return 0;
  }

  /** {@link String#compareTo} would put U+1F600 before U+FF21. */
  private static int compareText(String a, String b) {
    if (a.equals(b)) {
      return 0;
    }
    int shared = Math.min(a.length(), b.length());
    for (int i = 0; i < shared; i++) {
      if (a.charAt(i) != b.charAt(i)) {
        return Integer.compare(a.codePointAt(i), b.codePointAt(i));
      }
    }
    return Integer.compare(a.length(), b.length());
  }
}
