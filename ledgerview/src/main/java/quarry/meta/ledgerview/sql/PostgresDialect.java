package quarry.meta.ledgerview.sql;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Properties;
import java.util.regex.Pattern;
import quarry.meta.ledgerview.view.Column;

/** PostgreSQL 13 or later. */
final class PostgresDialect implements Dialect {
  /**
   * The time-out frees the locks of a mirror that was paused in mid-transaction. Every statement of
   * a writer goes by primary key, and a plan made while a table was empty must not outlive that.
   */
  private static final String WRITER_SETTINGS =
      "SET idle_in_transaction_session_timeout = '5s'; SET enable_seqscan = off;"
          + " SET enable_bitmapscan = off; SET jit = off";

  /** Gives up on a server that has vanished without closing the connection. */
  private static final String WRITER_SOCKET_TIMEOUT_S = "60";

  /** The driver's own complaint about a malformed URL would quote it, password included. */
  private static final Pattern URL =
      Pattern.compile("jdbc:postgresql:(//[^/?@]*/)?[^/?&@]*(\\?.*)?");

  private final String url;

  PostgresDialect(String url) {
    this.url = url;
    if (!URL.matcher(url).matches()) {
      throw new IllegalArgumentException(
          "the URL must look like jdbc:postgresql://HOST:PORT/NAME?user=USER");
    }
  }

  @Override
  public Connection connectWriter() throws SQLException {
    Properties properties = new Properties();
    properties.setProperty("reWriteBatchedInserts", "true");
    properties.setProperty("socketTimeout", WRITER_SOCKET_TIMEOUT_S);
    Connection connection = connect(properties);
    try (Statement statement = connection.createStatement()) {
      statement.execute(WRITER_SETTINGS);
    }
    connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    return connection;
  }

  @Override
  public Connection connectReader() throws SQLException {
    Connection connection = connect(new Properties());
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    connection.setReadOnly(true);
    return connection;
  }

  private Connection connect(Properties properties) throws SQLException {
    properties.setProperty("ApplicationName", "ledgerview");
    return DriverManager.getDriver(url).connect(url, properties);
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
  public String tableOptions() {
    return "WITH (fillfactor = 80)";
  }

  @Override
  public String exactSum(String left, String right) {
    return left + " + " + right;
  }

  @Override
  public String existsQuery() {
    return "SELECT 1 FROM pg_tables WHERE schemaname = current_schema() AND tablename = ?";
  }

  @Override
  public String toString() {
    return url.replaceFirst("\\?.*", "");
  }
}
