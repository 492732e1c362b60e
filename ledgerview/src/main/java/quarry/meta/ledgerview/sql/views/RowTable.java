package quarry.meta.ledgerview.sql.views;

import static java.util.stream.Collectors.joining;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.sql.jdbc.Cells;
import quarry.meta.ledgerview.sql.jdbc.Dialect;
import quarry.meta.ledgerview.sql.jdbc.RowBatch;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.sql.jdbc.StatementSize;
import quarry.meta.ledgerview.view.Column;
import quarry.meta.ledgerview.view.Table;

/**
 * The table that holds every generation of a view's rows. Readers use an SQL view of it that shows
 * the published generation alone. So publishing changes no schema, and a reader with an older
 * snapshot goes on seeing the old rows at the old index.
 */
public final class RowTable {
  public static final String NAME_PREFIX = "ledgerview_rows_";

  /** Keeps each deletion of retired rows to some tens of milliseconds. */
  private static final int PAGE_ROWS = 2000;

  private static final String IN_KEY = " (key)";

  private final Table table;
  private final Dialect dialect;
  private final Cells cells;
  private final String name;
  private final String upsert;
  private final String deleteIfGone;

  public RowTable(Table table, Dialect dialect) {
    this.table = table;
    this.dialect = dialect;
    this.cells = new Cells(dialect);
    this.name = nameFor(table.name());
    this.upsert =
        "INSERT INTO %s AS stored (generation, %s) %s ON CONFLICT (generation, %s) DO UPDATE SET %s"
            .formatted(
                name,
                names(table.columns()),
                dialect.batchRows(table.columns()),
                names(table.key()),
                list(table.values(), column -> quote(column) + " = " + newValue(column)));
    this.deleteIfGone =
        "DELETE FROM %s WHERE %s".formatted(name, dialect.batchKeys(name, table.key()))
            + (isTotals() ? " AND objects = 0" : "")
            + (table.countsUploads() ? " AND bytes = 0" : "");
  }

  public static String nameFor(String view) {
    return NAME_PREFIX + view;
  }

  public boolean exists(Sql sql) throws SQLException {
    return sql.tables().contains(name);
  }

  /** Why the table, which was made for other columns, cannot hold the view; null if it can. */
  public @Nullable String misfit(Sql sql) throws SQLException {
    List<String> stored =
        sql.query(
            dialect.columnsQuery(),
            row -> describe(row.getString(1), row.getString(2), row.getBoolean(3)),
            name);
    stored.removeIf(column -> column.startsWith("generation "));
    List<String> wanted =
        table.columns().stream()
            .map(c -> describe(c.name(), dialect.typeName(c.type()), table.key().contains(c)))
            .toList();
    if (stored.containsAll(wanted)
        && stored.stream().filter(c -> c.endsWith(IN_KEY)).count() == table.key().size()) {
      return null;
    }
    return "%s is stored with the columns %s, not %s; other columns need a new name"
        .formatted(table.name(), stored, wanted);
  }

  private static String describe(String column, String type, boolean inKey) {
    return (column + " " + type.replaceFirst(" .*", "")).strip() + (inKey ? IN_KEY : "");
  }

  public void create(Sql sql) throws SQLException {
    sql.update(
        "CREATE TABLE %s (generation %s NOT NULL, %s, PRIMARY KEY (generation, %s)) %s"
            .formatted(
                name,
                dialect.typeName(Column.Type.NUMBER),
                list(
                    table.columns(),
                    column -> quote(column) + " " + dialect.typeName(column.type()) + " NOT NULL"),
                names(table.key()),
                dialect.tableOptions(true)));
    sql.update(
        "CREATE VIEW \"%s\" AS %s"
            .formatted(table.name(), viewQuery(table.name(), names(table.columns()))));
  }

  /** The query of the SQL view. It ends in a condition. */
  public static String viewQuery(String view, String columns) {
    return """
    SELECT %s FROM %s
    WHERE generation = (SELECT generation FROM view_progress WHERE view_name = '%s')
    """
        .formatted(columns, nameFor(view), view);
  }

  /**
   * Has the effect of {@link ViewRow#appliedTo} on each row, unless it was damaged. Adds what that
   * changes to the checksum.
   */
  public void apply(Sql sql, long generation, List<ViewRow> changes, Checksum checksum)
      throws SQLException {
    if (changes.isEmpty()) {
      return;
    }
    if (!isTotals()) {
      subtractReplaced(sql, generation, changes, checksum);
      upsertAndDelete(sql, generation, changes, row -> addUnlessRemoved(row, checksum));
    } else if (dialect.rowsPerStatement() > 1) {
      upsertAndDelete(sql, generation, changes, checksum::add);
    } else {
      List<ViewRow> rest = addWhereObjectsRemain(sql, generation, changes, checksum);
      upsertAndDelete(sql, generation, rest, _ -> {});
    }
  }

  private static void addUnlessRemoved(ViewRow change, Checksum checksum) {
    if (!change.values().isEmpty()) {
      checksum.addObject(change, 1);
    }
  }

  /**
   * Applies the changes of totals that leave objects in their rows, and returns the others. Nearly
   * half of all changes could empty a row, and few do, so this spares a second search for each. It
   * needs a statement for each row. All of the changes go into the checksum.
   */
  private List<ViewRow> addWhereObjectsRemain(
      Sql sql, long generation, List<ViewRow> changes, Checksum checksum) throws SQLException {
    String update = upsert + " WHERE stored.objects + excluded.objects != 0";
    try (PreparedStatement statement = sql.connection().prepareStatement(update)) {
      RowBatch batch = dialect.batch(statement, generation, table.columns());
      for (ViewRow change : changes) {
        checksum.add(change);
        batch.add(change.cells());
      }
      int[] counts = statement.executeBatch();
      return IntStream.range(0, counts.length)
          .filter(i -> counts[i] == 0)
          .mapToObj(changes::get)
          .toList();
    }
  }

  private void upsertAndDelete(
      Sql sql, long generation, List<ViewRow> changes, Consumer<ViewRow> onChange)
      throws SQLException {
    if (changes.isEmpty()) {
      return;
    }
    try (PreparedStatement upserts = sql.connection().prepareStatement(upsert);
        PreparedStatement deletes = sql.connection().prepareStatement(deleteIfGone)) {
      RowBatch upserted = dialect.batch(upserts, generation, table.columns());
      RowBatch deleted = dialect.batch(deletes, generation, table.key());
      for (ViewRow change : changes) {
        onChange.accept(change);
        if (!change.values().isEmpty()) {
          upserted.add(change.cells());
        }
        if (change.values().isEmpty() || (isTotals() && mayEmpty(change))) {
          deleted.add(change.key());
        }
      }
      upserted.execute();
      deleted.execute();
    }
  }

  private boolean mayEmpty(ViewRow change) {
    long objects = (Long) change.values().getFirst();
    return objects < 0
        || (objects == 0
            && table.countsUploads()
            && ViewRow.widen(change.values().getLast()).signum() < 0);
  }

  private void subtractReplaced(Sql sql, long generation, List<ViewRow> changes, Checksum checksum)
      throws SQLException {
    String select =
        "SELECT %s FROM %s WHERE %s"
            .formatted(names(table.columns()), name, dialect.batchKeys(name, table.key()));
    try (PreparedStatement statement = sql.connection().prepareStatement(select)) {
      for (int from = 0; from < changes.size(); ) {
        List<List<Object>> keys = keysOfOneStatement(changes.subList(from, changes.size()));
        from += keys.size();
        dialect.bind(statement, generation, table.key(), keys);
        try (ResultSet results = statement.executeQuery()) {
          while (results.next()) {
            checksum.addObject(cells.read(results, table), -1);
          }
        }
      }
    }
  }

  private List<List<Object>> keysOfOneStatement(List<ViewRow> rows) {
    List<List<Object>> keys = new ArrayList<>();
    StatementSize size = new StatementSize();
    for (ViewRow row : rows) {
      keys.add(row.key());
      size.add(row.key());
      if (keys.size() == dialect.rowsPerStatement() || size.isFull()) {
        break;
      }
    }
    return keys;
  }

  /**
   * Deletes some of a generation's rows, from behind the key {@code after} unless that is empty.
   * Returns the last key deleted, or an empty one once no row is left. PostgreSQL would read far
   * more than it deletes for a range of keys, or for a search from the start past dead rows.
   */
  public List<Object> deleteSome(Sql sql, long generation, List<Object> after) throws SQLException {
    String key = names(table.key());
    String behind =
        after.isEmpty() ? "" : "AND (%s) > (%s)".formatted(key, Sql.parameters(after.size()));
    String page =
        "FROM %s WHERE %s %s ORDER BY %s LIMIT %s"
            .formatted(name, isOf(generation), behind, key, PAGE_ROWS);
    List<Object> last = lastKeyOf(sql, page, after);
    if (last.isEmpty()) {
      // Normally nothing, but the database may have been restored since the last call.
      sql.update("DELETE FROM " + name + " WHERE " + isOf(generation));
      return last;
    }
    String delete =
        "DELETE FROM %s WHERE %s".formatted(name, dialect.isAmong("generation, " + key, page));
    try (PreparedStatement statement = sql.connection().prepareStatement(delete)) {
      cells.bind(statement, 1, table.key(), after);
      statement.executeUpdate();
    }
    return last;
  }

  /** The greatest key of a generation. Empty if it has no rows. */
  public List<Object> lastKey(Sql sql, long generation) throws SQLException {
    String last =
        "FROM %s WHERE %s ORDER BY %s LIMIT 1"
            .formatted(
                name, isOf(generation), list(table.key(), column -> quote(column) + " DESC"));
    return lastKeyOf(sql, last, List.of());
  }

  /** Fetches no other, since a mirror that is paused in a large reply may keep its locks. */
  private List<Object> lastKeyOf(Sql sql, String page, List<Object> after) throws SQLException {
    String select =
        "SELECT * FROM (SELECT %s %s) page ORDER BY %s LIMIT 1"
            .formatted(
                names(table.columns()), page, list(table.key(), column -> quote(column) + " DESC"));
    try (PreparedStatement statement = sql.connection().prepareStatement(select)) {
      cells.bind(statement, 1, table.key(), after);
      try (ResultSet results = statement.executeQuery()) {
        return results.next() ? cells.read(results, table).key() : List.of();
      }
    }
  }

  /**
   * Asks the row as well as the index. After PostgreSQL has lost a page, its index still points
   * there, and so at whatever rows of a later generation have taken those places.
   */
  private static String isOf(long generation) {
    return "generation = %1$d AND generation + 0 = %1$d".formatted(generation);
  }

  /** A query for what readers see, in the order of {@link ViewRow#compareKeys}. */
  public static String selectPublished(Table table) {
    return "SELECT %s FROM \"%s\" ORDER BY %s"
        .formatted(names(table.columns()), table.name(), names(table.key()));
  }

  /** The same for any generation, even one that readers do not see. */
  public static String selectGeneration(Table table, long generation) {
    return "SELECT %s FROM %s WHERE generation = %s ORDER BY %s"
        .formatted(names(table.columns()), nameFor(table.name()), generation, names(table.key()));
  }

  private String newValue(Column column) {
    String stored = "stored." + quote(column);
    String change = "excluded." + quote(column);
    if (!isTotals()) {
      return change;
    }
    return column.type() == Column.Type.SUM
        ? dialect.exactSum(stored, change)
        : stored + " + " + change;
  }

  private boolean isTotals() {
    return table.kind() == Table.Kind.TOTALS;
  }

  public static String names(List<Column> columns) {
    return list(columns, RowTable::quote);
  }

  public static String list(List<Column> columns, Function<Column, String> item) {
    return columns.stream().map(item).collect(joining(", "));
  }

  /** Names hold only letters, digits and underscores, but may be keywords. */
  public static String quote(Column column) {
    return '"' + column.name() + '"';
  }
}
