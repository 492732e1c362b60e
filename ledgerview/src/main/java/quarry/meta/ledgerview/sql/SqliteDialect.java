package quarry.meta.ledgerview.sql;

import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.sqlite.Function;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteOpenMode;
import quarry.meta.ledgerview.mirror.ViewRow;
import quarry.meta.ledgerview.view.Column;

/** SQLite in WAL mode, where readers see a snapshot and never block the one writer. */
final class SqliteDialect implements Dialect {
  /** How long to wait for another process's write. */
  private static final int BUSY_TIMEOUT_MS = 5000;

  /** Outside the heap. Holds the totals, and the inner pages of a large inventory. */
  private static final int CACHE_KIB = 256 * 1024;

  /** The size at which the write-ahead log is made to start over. */
  private static final int WAL_RESTART_BYTES = 256 << 20;

  /** What it shrinks to after a long reader has made it grow. */
  private static final int WAL_LIMIT_BYTES = 2 * WAL_RESTART_BYTES;

  /** A commit logs a whole page for each scattered row of totals, so small pages write less. */
  private static final int TOTALS_PAGE_BYTES = 1024;

  /** With small pages, long keys would make a very deep tree. */
  private static final int INVENTORY_PAGE_BYTES = 4096;

  private final Path file;

  /** Takes effect only when the file is created. */
  private final int pageBytes;

  SqliteDialect(Path file) {
    this(file, TOTALS_PAGE_BYTES);
  }

  private SqliteDialect(Path file, int pageBytes) {
    this.file = file.toAbsolutePath();
    this.pageBytes = pageBytes;
  }

  @Override
  public Dialect inventory() {
    return new SqliteDialect(Path.of(file + "-objects"), INVENTORY_PAGE_BYTES);
  }

  @Override
  public boolean mayExist() {
    return !Files.notExists(file);
  }

  @Override
  public DatabaseLink connectWriter() throws SQLException {
    SQLiteConfig config = config();
    config.setPageSize(pageBytes);
    config.setCacheSize(-CACHE_KIB);
    config.setJournalSizeLimit(WAL_LIMIT_BYTES);
    Connection connection = connect(config);
    try {
      Sql sql = new Sql(connection, this);
      // Not through the configuration, which might fix the page size before it is set.
      sql.query("PRAGMA journal_mode = WAL", _ -> true);
      sql.query("PRAGMA wal_autocheckpoint = 0", _ -> true);
      sql.tables();
      WalRepair.run(connection, file);
      // The file's own page size, which is that of whoever created it.
      long size = sql.query("PRAGMA page_size", row -> row.getLong(1)).getFirst();
      Function.create(connection, "big_sum", new BigSum(), 2, Function.FLAG_DETERMINISTIC);
      connection.setAutoCommit(false);
      return new SqliteWriter(
          file, connection, new WalCheckpointer(file, connectToLog(), size, WAL_RESTART_BYTES));
    } catch (SQLException e) {
      connection.close();
      WalRepair.forgetFailedCheckpoint(file);
      throw e;
    }
  }

  @Override
  public DatabaseLink connectReader() throws SQLException {
    return new Reader(connectExisting());
  }

  /** A connection counts as a user of the write-ahead log once it has read. */
  private Connection connectToLog() throws SQLException {
    Connection connection = connectExisting();
    try {
      new Sql(connection, this).tables();
      return connection;
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
  }

  private Connection connectExisting() throws SQLException {
    if (!mayExist()) {
      throw new SQLException("no such database; `ledgerview run` creates one");
    }
    SQLiteConfig config = config();
    config.resetOpenMode(SQLiteOpenMode.CREATE);
    return connect(config);
  }

  private static SQLiteConfig config() {
    SQLiteConfig config = new SQLiteConfig();
    config.setBusyTimeout(BUSY_TIMEOUT_MS);
    config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
    config.setGetGeneratedKeys(false);
    // The driver already lets only one thread at a time use a connection.
    config.setOpenMode(SQLiteOpenMode.NOMUTEX);
    return config;
  }

  /** As a URI, so that a question mark in the path is not taken for the start of options. */
  private Connection connect(SQLiteConfig config) throws SQLException {
    return config.createConnection("jdbc:sqlite:" + file.toUri());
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
    return List.of("DROP VIEW " + name, "CREATE VIEW " + name + " AS " + query);
  }

  /** SQLite's own addition turns to floating point on overflow. */
  @Override
  public String exactSum(String left, String right) {
    return ("CASE typeof(%1$s + %2$s) WHEN 'integer' THEN %1$s + %2$s"
            + " ELSE big_sum(%1$s, %2$s) END")
        .formatted(left, right);
  }

  @Override
  public String tablesQuery() {
    return "SELECT name FROM sqlite_master WHERE type = 'table'";
  }

  @Override
  public String columnsQuery() {
    return "SELECT name, type, pk > 0 FROM pragma_table_info(?)";
  }

  @Override
  public @Nullable String corruption(Connection connection) throws SQLException {
    String verdict =
        new Sql(connection, this)
            .query("PRAGMA integrity_check(1)", row -> row.getString(1))
            .getFirst();
    return verdict.equals("ok") ? null : verdict;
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
    return file.toString();
  }

  private record Reader(Connection jdbc) implements DatabaseLink {
    @Override
    public void begin() throws SQLException {
      jdbc.setAutoCommit(false);
    }

    @Override
    public void close() throws SQLException {
      jdbc.close();
    }
  }

  /** Adds whole numbers of any size. One past 64 bits is stored as its decimal digits. */
  private static final class BigSum extends Function {
    @Override
    protected void xFunc() throws SQLException {
      Object sum = ViewRow.narrow(new BigInteger(value_text(0)).add(new BigInteger(value_text(1))));
      if (sum instanceof Long small) {
        result(small);
      } else {
        result(sum.toString());
      }
    }
  }
}
