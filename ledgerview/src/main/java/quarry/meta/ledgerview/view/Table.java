package quarry.meta.ledgerview.view;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The shape of a view. Make one with {@link #totals} or {@link #perObject}. */
public record Table(String name, Kind kind, List<Column> key, List<Column> values) {
  private static final Set<String> RESERVED =
      Set.of(
          "view_progress",
          "usage_periods",
          "repeated_usage_periods",
          "owner_usage_periods",
          "billing_periods");

  /** How emitted rows become stored rows. */
  public enum Kind {
    TOTALS,
    PER_OBJECT
  }

  public Table {
    Column.checkName(name);
    if (RESERVED.contains(name) || name.startsWith("ledgerview_")) {
      throw new IllegalArgumentException("the name " + name + " is reserved");
    }
    if (key.isEmpty() || values.isEmpty()) {
      throw new IllegalArgumentException(name + " needs a key column and a value column");
    }
    key = List.copyOf(key);
    values = List.copyOf(values);
  }

  /**
   * One row per group, with a count called {@code objects} and the named sums. A group without
   * objects has no row. The view emits the group's columns and then one amount for each sum.
   */
  public static Table totals(String name, List<Column> groupBy, String... sums) {
    Stream<Column> sumColumns = Arrays.stream(sums).map(sum -> new Column(sum, Column.Type.SUM));
    List<Column> values = Stream.concat(Stream.of(Column.number("objects")), sumColumns).toList();
    return new Table(name, Kind.TOTALS, groupBy, values);
  }

  /**
   * At most one row per object, keyed by {@code bucket} and {@code key}. The view emits only the
   * other columns.
   */
  public static Table perObject(String name, Column... values) {
    List<Column> key = List.of(Column.text("bucket"), Column.anyText("key"));
    return new Table(name, Kind.PER_OBJECT, key, List.of(values));
  }

  /** Whether it also counts old versions, and the bytes of open uploads. */
  public boolean countsUploads() {
    return name.equals(BucketUsage.NAME);
  }

  /** The key's columns, then the values'. */
  public List<Column> columns() {
    return Stream.concat(key.stream(), values.stream()).toList();
  }
}
