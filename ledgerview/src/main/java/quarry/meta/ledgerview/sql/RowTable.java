package quarry.meta.ledgerview.sql;

import static java.util.stream.Collectors.joining;

import java.sql.PreparedStatement;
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
  /** Keeps each deletion of retired rows to a few milliseconds. */
  private static final int DELETE_ROWS = 5000;

  private final Table table;
  private final Dialect dialect;
  private final Cells cells;
  private final String name;
  private final String upsert;
  private final String delete;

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
        "DELETE FROM %s WHERE (generation, %s) = (?, %s)%s"
            .formatted(
                name,
                names(table.key()),
                list(table.key(), _ -> "?"),
                isTotals() ? " AND objects = 0" : "");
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
        PreparedStatement deletes = sql.connection().prepareStatement(delete)) {
      for (Row change : changes) {
        if (!change.values().isEmpty()) {
          bindKey(upserts, generation, change);
          cells.bind(upserts, 2 + table.key().size(), table.values(), change.values());
          upserts.addBatch();
        }
        if (change.values().isEmpty() || (isTotals() && (Long) change.values().getFirst() <= 0)) {
          bindKey(deletes, generation, change);
          deletes.addBatch();
        }
      }
      upserts.executeBatch();
      deletes.executeBatch();
    }
  }

  /**
   * Deletes some of a generation's rows, and returns whether more may remain. It deletes a range of
   * the primary key, since a planner may answer a join by reading the whole table.
   */
  boolean deleteSome(Sql sql, long generation) throws SQLException {
    String all = "DELETE FROM %s WHERE generation = ?".formatted(name);
    String some =
        "%s AND (%3$s) <= (SELECT %3$s FROM %s WHERE generation = ? ORDER BY %3$s LIMIT 1 OFFSET %4$d)"
            .formatted(all, name, names(table.key()), DELETE_ROWS);
    if (sql.update(some, generation, generation) > 0) {
      return true;
    }
    sql.update(all, generation);
    return false;
  }

  /** A query for what readers see, in the order of {@link Row#compareKeys}. */
  static String selectPublished(Table table) {
    return "SELECT %s FROM \"%s\" ORDER BY %s"
        .formatted(names(table.columns()), table.name(), names(table.key()));
  }

  private void bindKey(PreparedStatement statement, long generation, Row row) throws SQLException {
    statement.setLong(1, generation);
    cells.bind(statement, 2, table.key(), row.key());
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
