package quarry.meta.ledgerview.sql;

import static java.util.stream.Collectors.joining;

import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Function;
import quarry.meta.ledgerview.mirror.Row;
import quarry.meta.ledgerview.view.Column;
import quarry.meta.ledgerview.view.Table;

/**
 * The table that holds every generation of a view's rows. Readers use an SQL view of it that shows
 * the published generation alone. So publishing changes no schema, and a reader with an older
 * snapshot goes on seeing the old rows at the old index.
 */
final class RowTable {
  /** Keeps each deletion of retired rows to some tens of milliseconds. */
  private static final int DELETE_ROWS = 2000;

  private final Table table;
  private final Dialect dialect;
  private final Cells cells;
  private final String name;
  private final String upsert;
  private final String delete;
  private final String deleteIfGone;

  RowTable(Table table, Dialect dialect) {
    this.table = table;
    this.dialect = dialect;
    this.cells = new Cells(dialect);
    this.name = "ledgerview_rows_" + table.name();
    this.upsert =
        "INSERT INTO %s AS stored VALUES (?, %s) ON CONFLICT (generation, %s) DO UPDATE SET %s"
            .formatted(
                name,
                list(table.columns(), _ -> "?"),
                names(table.key()),
                list(table.values(), column -> quote(column) + " = " + newValue(column)));
    this.delete =
        "DELETE FROM %s WHERE (generation, %s) = (?, %s)"
            .formatted(name, names(table.key()), list(table.key(), _ -> "?"));
    this.deleteIfGone = isTotals() ? delete + " AND objects = 0" : delete;
  }

  void createIfAbsent(Sql sql) throws SQLException {
    if (sql.exists(name)) {
      return;
    }
    sql.update(
        "CREATE TABLE %s (generation %s NOT NULL, %s, PRIMARY KEY (generation, %s)) %s"
            .formatted(
                name,
                dialect.typeName(Column.Type.NUMBER),
                list(
                    table.columns(),
                    column -> quote(column) + " " + dialect.typeName(column.type()) + " NOT NULL"),
                names(table.key()),
                dialect.tableOptions()));
    sql.update(
        """
        CREATE VIEW "%1$s" AS SELECT %2$s FROM %3$s
        WHERE generation = (SELECT generation FROM view_progress WHERE view_name = '%1$s')
        """
            .formatted(table.name(), names(table.columns()), name));
  }

  /** Has the effect of {@link Row#appliedTo} on each row. */
  void apply(Sql sql, long generation, List<Row> changes) throws SQLException {
    if (changes.isEmpty()) {
      return;
    }
    try (PreparedStatement upserts = sql.connection().prepareStatement(upsert);
        PreparedStatement deletes = sql.connection().prepareStatement(deleteIfGone)) {
      for (Row change : changes) {
        if (!change.values().isEmpty()) {
          bindKey(upserts, generation, change.key());
          cells.bind(upserts, 2 + table.key().size(), table.values(), change.values());
          upserts.addBatch();
        }
        if (change.values().isEmpty() || (isTotals() && (Long) change.values().getFirst() < 0)) {
          bindKey(deletes, generation, change.key());
          deletes.addBatch();
        }
      }
      upserts.executeBatch();
      deletes.executeBatch();
    }
  }

  /**
   * Deletes some of a generation's rows, from behind the key {@code after} unless that is empty.
   * Returns the last key deleted, or an empty one once no row is left. PostgreSQL would read far
   * more than it deletes for a range of keys, or for a search from the start past dead rows.
   */
  List<Object> deleteSome(Sql sql, long generation, List<Object> after) throws SQLException {
    String behind =
        after.isEmpty()
            ? ""
            : "AND (%s) > (%s)".formatted(names(table.key()), list(table.key(), _ -> "?"));
    String select =
        "SELECT %1$s FROM %2$s WHERE generation = ? %3$s ORDER BY %1$s LIMIT %4$d"
            .formatted(names(table.key()), name, behind, DELETE_ROWS);
    List<Object> last = List.of();
    try (PreparedStatement some = sql.connection().prepareStatement(select);
        PreparedStatement deletes = sql.connection().prepareStatement(delete)) {
      bindKey(some, generation, after);
      try (ResultSet keys = some.executeQuery()) {
        while (keys.next()) {
          last = cells.read(keys, 1, table.key());
          bindKey(deletes, generation, last);
          deletes.addBatch();
        }
      }
      deletes.executeBatch();
    }
    if (last.isEmpty()) {
      // Normally nothing, but the database may have been restored since the last call.
      sql.update("DELETE FROM " + name + " WHERE generation = ?", generation);
    }
    return last;
  }

  /** A query for what readers see, in the order of {@link Row#compareKeys}. */
  static String selectPublished(Table table) {
    return "SELECT %s FROM \"%s\" ORDER BY %s"
        .formatted(names(table.columns()), table.name(), names(table.key()));
  }

  private void bindKey(PreparedStatement statement, long generation, List<Object> key)
      throws SQLException {
    statement.setLong(1, generation);
    cells.bind(statement, 2, table.key(), key);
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

  private static String names(List<Column> columns) {
    return list(columns, RowTable::quote);
  }

  private static String list(List<Column> columns, Function<Column, String> item) {
    return columns.stream().map(item).collect(joining(", "));
  }

  /** Names hold only letters, digits and underscores, but may be keywords. */
  private static String quote(Column column) {
    return '"' + column.name() + '"';
  }
}
