package quarry.meta.ledgerview.sql.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;
import quarry.meta.ledgerview.sql.jdbc.DatabaseLink;
import quarry.meta.ledgerview.sql.jdbc.Dialect;
import quarry.meta.ledgerview.sql.jdbc.RowBatch;
import quarry.meta.ledgerview.sql.jdbc.Sql;
import quarry.meta.ledgerview.sql.views.RowTable;
import quarry.meta.ledgerview.view.Column;

/** PostgreSQL 13 or later. */
public final class PostgresDialect implements Dialect {
  private static final List<String> CORRUPT_DATA_OR_INDEX = List.of("XX001", "XX002");

  /**
   * Makes text of a key, with U+FFFD for each NUL. Escaped backslashes are first rewritten in
   * octal, so that one followed by "000" is not taken for a NUL.
   */
  private static final String TEXT_FUNCTION =
      """
      CREATE OR REPLACE FUNCTION ledgerview_text(bytea) RETURNS text
      LANGUAGE sql IMMUTABLE STRICT PARALLEL SAFE AS $$
        SELECT convert_from(decode(replace(replace(encode($1, 'escape'),
          chr(92) || chr(92), chr(92) || '134'),
          chr(92) || '000', replace('/357/277/275', '/', chr(92))), 'escape'), 'UTF8')
      $$
      """;

  private final PostgresUrl url;
  private final FailedReads failedReads = new FailedReads();

  public PostgresDialect(String url) {
    this.url = new PostgresUrl(url);
  }

  @Override
  public DatabaseLink connectWriter() throws SQLException {
    return new PostgresLink(url, PostgresLink.Use.WRITE, this);
  }

  @Override
  public DatabaseLink connectReader() throws SQLException {
    return new PostgresLink(url, PostgresLink.Use.READ, this);
  }

  @Override
  public boolean writesInParallel() {
    return true;
  }

  @Override
  public String typeName(Column.Type type) {
    return switch (type) {
      case TEXT -> "text COLLATE \"C\"";
      case ANY_TEXT -> "bytea";
      case NUMBER -> "bigint";
      case SUM -> "numeric";
    };
  }

  @Override
  public String bytesTypeName() {
    return "bytea";
  }

  @Override
  public boolean storesAnyTextAsBytes() {
    return true;
  }

  /** Spare room lets an update stay on its page and leave the index alone. */
  @Override
  public String tableOptions(boolean updated) {
    return updated ? "WITH (fillfactor = 80)" : "";
  }

  @Override
  public List<String> storeUncompressed(String table, String column) {
    return List.of("ALTER TABLE %s ALTER %s SET STORAGE EXTERNAL".formatted(table, column));
  }

  @Override
  public List<String> replaceView(String name, String query) {
    return List.of("CREATE OR REPLACE VIEW " + name + " AS " + query);
  }

  @Override
  public String rowVersion() {
    return "CAST(xmin AS text)";
  }

  @Override
  public String exactSum(String left, String right) {
    return left + " + " + right;
  }

  @Override
  public String tablesQuery() {
    return "SELECT tablename FROM pg_tables WHERE schemaname = current_schema()"
        + " AND tablename LIKE 'ledgerview%'";
  }

  @Override
  public String definitionQuery() {
    return """
    SELECT coalesce(pg_get_viewdef(c.oid), '')
    FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE nspname = current_schema() AND relname = ?
    """;
  }

  @Override
  public String columnsQuery() {
    return """
    SELECT attname, format_type(atttypid, NULL), coalesce(attnum = ANY (indkey), false)
    FROM pg_attribute LEFT JOIN pg_index ON indrelid = attrelid AND indisprimary
    WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped ORDER BY attnum
    """;
  }

  @Override
  public List<String> tablesWithoutKeys(Connection connection) throws SQLException {
    return new Sql(connection, this)
        .query(
            """
            SELECT relname FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
            WHERE nspname = current_schema() AND relkind = 'r' AND relname LIKE 'ledgerview%'
              AND NOT EXISTS (SELECT FROM pg_index WHERE indrelid = c.oid AND indisprimary)
            """,
            row -> row.getString(1));
  }

  @Override
  public List<String> readersOf(Connection connection, String table) throws SQLException {
    return new Sql(connection, this)
        .query(
            """
            SELECT DISTINCT CASE WHEN grantee = 0 THEN 'PUBLIC' ELSE grantee::regrole::text END
            FROM pg_class c, aclexplode(relacl)
            WHERE c.oid = to_regclass(?) AND privilege_type = 'SELECT'
            """,
            row -> row.getString(1),
            table);
  }

  @Override
  public @Nullable String whyNotDurable(Connection connection) throws SQLException {
    String query = "SELECT 1 WHERE current_setting('fsync') = 'off'";
    return new Sql(connection, this).query(query, _ -> 1).isEmpty() ? null : "fsync is off";
  }

  @Override
  public boolean isCorruption(SQLException failure) {
    return CORRUPT_DATA_OR_INDEX.contains(String.valueOf(failure.getSQLState()))
        || failedReads.persists(failure, System.nanoTime());
  }

  @Override
  public boolean isFailedRead(SQLException failure) {
    return !FailedReads.unreadBlockIn(failure).isEmpty();
  }

  @Override
  public boolean canTruncate() {
    return true;
  }

  @Override
  public void refill(
      Connection connection, String table, List<String> columns, List<@Nullable Object[]> rows)
      throws SQLException {
    new Sql(connection, this).update("TRUNCATE " + table);
    String statement =
        "COPY %s (%s) FROM STDIN (FORMAT csv, FREEZE)".formatted(table, String.join(", ", columns));
    CopyIn copy = connection.unwrap(PGConnection.class).getCopyAPI().copyIn(statement);
    for (@Nullable Object[] row : rows) {
      StringJoiner line = new StringJoiner(",", "", "\n");
      for (Object cell : row) {
        line.add(cell == null ? "" : '"' + cell.toString().replace("\"", "\"\"") + '"');
      }
      byte[] bytes = line.toString().getBytes(UTF_8);
      copy.writeToCopy(bytes, 0, bytes.length);
    }
    copy.endCopy();
  }

  @Override
  public @Nullable String salvage(Connection connection, String table) throws SQLException {
    return new TableSalvage(new Sql(connection, this), table).run();
  }

  @Override
  public String nowQuery() {
    return "SELECT (extract(epoch FROM clock_timestamp()) * 1000)::bigint";
  }

  @Override
  public List<String> functions() {
    return List.of(TEXT_FUNCTION);
  }

  @Override
  public String batchRows(List<Column> columns) {
    return "SELECT ?, * FROM " + ArrayBatch.unnest(columns);
  }

  /**
   * Looks each key up by itself. A join might read the whole generation, since the statistics know
   * nothing of a new one.
   */
  @Override
  public String batchKeys(String table, List<Column> key) {
    return """
    ctid = ANY (ARRAY(
      SELECT (SELECT ctid FROM %1$s WHERE (generation, %2$s) = (?, %3$s))
      FROM %4$s AS wanted (%2$s)))
    """
        .formatted(
            table,
            RowTable.names(key),
            RowTable.list(key, column -> "wanted." + RowTable.quote(column)),
            ArrayBatch.unnest(key));
  }

  @Override
  public String isAmong(String key, String from) {
    return "ctid = ANY (ARRAY(SELECT ctid %s))".formatted(from);
  }

  @Override
  public RowBatch batch(PreparedStatement statement, long generation, List<Column> columns) {
    return new ArrayBatch(statement, generation, columns);
  }

  @Override
  public int rowsPerStatement() {
    return ArrayBatch.ROWS_PER_STATEMENT;
  }

  @Override
  public void bind(
      PreparedStatement statement, long generation, List<Column> columns, List<List<Object>> rows)
      throws SQLException {
    ArrayBatch.bind(statement, generation, columns, rows);
  }

  @Override
  public String toString() {
    return url.toString();
  }
}
