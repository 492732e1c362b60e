package quarry.meta.ledgerview.sql.sqlite;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;
import quarry.meta.ledgerview.sql.jdbc.Cells;
import quarry.meta.ledgerview.sql.jdbc.DatabaseLink;
import quarry.meta.ledgerview.sql.jdbc.Dialect;
import quarry.meta.ledgerview.sql.jdbc.FileMender;
import quarry.meta.ledgerview.sql.jdbc.RowBatch;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.sql.views.RowTable;
import quarry.meta.ledgerview.view.Column;

/** SQLite in WAL mode, where readers see a snapshot and never block the one writer. */
public final class SqliteDialect implements Dialect {
  /** A commit logs a whole page for each scattered row of totals, so small pages write less. */
  private static final int TOTALS_PAGE_BYTES = 1024;

  /** With small pages, long keys would make a very deep tree. */
  private static final int INVENTORY_PAGE_BYTES = 4096;

  private final SqliteFile file;

  public SqliteDialect(Path file) {
    this(file, TOTALS_PAGE_BYTES);
  }

  private SqliteDialect(Path file, int pageBytes) {
    this.file = new SqliteFile(file.toAbsolutePath(), pageBytes, DirectReads::matchCache);
  }

  @Override
  public Dialect inventory() {
    return new SqliteDialect(Path.of(file.path() + "-objects"), INVENTORY_PAGE_BYTES);
  }

  @Override
  public boolean mayExist() {
    return file.mayExist();
  }

  @Override
  public boolean hasLog() {
    return file.hasLog();
  }

  @Override
  public DatabaseLink connectWriter() throws SQLException {
    return file.connectWriter();
  }

  @Override
  public DatabaseLink connectReader() throws SQLException {
    return file.connectReader();
  }

  @Override
  public boolean writesInParallel() {
    return false;
  }

  /** A sum has no declared type, since any numeric one would round a large value to a float. */
  @Override
  public String typeName(Column.Type type) {
    return switch (type) {
      case TEXT, ANY_TEXT -> "TEXT";
      case NUMBER -> "INTEGER";
      case SUM -> "";
    };
  }

  @Override
  public String bytesTypeName() {
    return "BLOB";
  }

  @Override
  public boolean storesAnyTextAsBytes() {
    return false;
  }

  @Override
  public String tableOptions(boolean updated) {
    return "WITHOUT ROWID";
  }

  @Override
  public List<String> replaceView(String name, String query) {
    return List.of("DROP VIEW IF EXISTS " + name, "CREATE VIEW " + name + " AS " + query);
  }

  /** SQLite's own addition turns to floating point on overflow. */
  @Override
  public String exactSum(String left, String right) {
    return ("CASE typeof(%1$s + %2$s) WHEN 'integer' THEN %1$s + %2$s"
            + " ELSE big_sum(%1$s, %2$s) END")
        .formatted(left, right);
  }

  @Override
  public boolean roundsLargeSums() {
    return true;
  }

  @Override
  public String tablesQuery() {
    return "SELECT name FROM sqlite_master WHERE type = 'table'";
  }

  @Override
  public String definitionQuery() {
    return "SELECT sql FROM sqlite_master WHERE type IN ('view', 'table') AND lower(name) = ?";
  }

  @Override
  public String columnsQuery() {
    return "SELECT name, type, pk > 0 FROM pragma_table_info(?)";
  }

  @Override
  public void requireSoundFile(Connection connection) throws SQLException {
    String verdict =
        new Sql(connection, this)
            .query("PRAGMA integrity_check(1)", row -> row.getString(1))
            .getFirst();
    if (!verdict.equals("ok")) {
      throw new SQLException(
          "the file is corrupt (%s)".formatted(verdict), null, SQLiteErrorCode.SQLITE_CORRUPT.code);
    }
  }

  @Override
  public boolean isCorruption(SQLException failure) {
    return failure.getErrorCode() == SQLiteErrorCode.SQLITE_CORRUPT.code;
  }

  @Override
  public boolean canTruncate() {
    return false;
  }

  @Override
  public void refill(
      Connection connection, String table, List<String> columns, List<@Nullable Object[]> rows)
      throws SQLException {
    Sql sql = new Sql(connection, this);
    sql.update("DELETE FROM " + table);
    for (@Nullable Object[] row : rows) {
      sql.update(
          "INSERT INTO %s (%s) VALUES (%s)"
              .formatted(table, String.join(", ", columns), Sql.parameters(columns.size())),
          row);
    }
  }

  @Override
  public void rebuildFile(Connection connection, FileMender mender) throws SQLException {
    new FileRebuild(file, new Sql(connection, this), mender).run();
  }

  @Override
  public String nowQuery() {
    return "SELECT CAST(unixepoch('subsec') * 1000 AS INTEGER)";
  }

  @Override
  public String batchRows(List<Column> columns) {
    return "VALUES (" + Sql.parameters(1 + columns.size()) + ")";
  }

  @Override
  public String batchKeys(String table, List<Column> key) {
    return "(generation, %s) = (%s)".formatted(RowTable.names(key), Sql.parameters(1 + key.size()));
  }

  @Override
  public String isAmong(String key, String from) {
    return "(%1$s) IN (SELECT %1$s %2$s)".formatted(key, from);
  }

  @Override
  public RowBatch batch(PreparedStatement statement, long generation, List<Column> columns) {
    Cells converter = new Cells(this);
    return new RowBatch() {
      @Override
      public void add(List<Object> cells) throws SQLException {
        statement.setLong(1, generation);
        converter.bind(statement, 2, columns, cells);
        statement.addBatch();
      }

      @Override
      public void execute() throws SQLException {
        statement.executeBatch();
      }
    };
  }

  @Override
  public int rowsPerStatement() {
    return 1;
  }

  @Override
  public void bind(
      PreparedStatement statement, long generation, List<Column> columns, List<List<Object>> rows)
      throws SQLException {
    statement.setLong(1, generation);
    new Cells(this).bind(statement, 2, columns, rows.getFirst());
  }

  @Override
  public String toString() {
    return file.path().toString();
  }
}
