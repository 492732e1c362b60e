package quarry.meta.ledgerview.sql.jdbc;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs single statements on a connection that is inside a transaction. */
public record Sql(Connection connection, Dialect dialect, Guard guard) {
  /** Is told of each update and query. */
  @FunctionalInterface
  public interface Guard {
    void before(String statement) throws SQLException;
  }

  public Sql(Connection connection, Dialect dialect) {
    this(connection, dialect, _ -> {});
  }

  /** In the same transaction. */
  public Sql unguarded() {
    return new Sql(connection, dialect);
  }

  /** Reads the current row. */
  @FunctionalInterface
  public interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  /** Returns the number of rows changed. */
  public int update(String sql, @Nullable Object... parameters) throws SQLException {
    guard.before(sql);
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bind(statement, parameters);
      return statement.executeUpdate();
    }
  }

  public <T> List<T> query(String sql, RowReader<T> reader, @Nullable Object... parameters)
      throws SQLException {
    guard.before(sql);
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bind(statement, parameters);
      try (ResultSet rows = statement.executeQuery()) {
        List<T> results = new ArrayList<>();
        while (rows.next()) {
          results.add(reader.read(rows));
        }
        return results;
      }
    }
  }

  /** PostgreSQL's index still points into a lost page, at places that new rows will take. */
  public void reindex(String table) throws SQLException {
    if (dialect.canTruncate()) {
      update("REINDEX TABLE " + table);
    }
  }

  /** The names of Ledgerview's tables, and perhaps of others. */
  public List<String> tables() throws SQLException {
    return query(dialect.tablesQuery(), row -> row.getString(1));
  }

  public List<String> columns(String table) throws SQLException {
    try (var statement = connection().createStatement();
        var none = statement.executeQuery("SELECT * FROM " + table + " WHERE 1 = 0")) {
      return columns(none);
    }
  }

  public static List<String> columns(ResultSet rows) throws SQLException {
    List<String> names = new ArrayList<>();
    for (int column = 1; column <= rows.getMetaData().getColumnCount(); column++) {
      names.add(rows.getMetaData().getColumnName(column));
    }
    return names;
  }

  public long nowMs() throws SQLException {
    return query(dialect.nowQuery(), row -> row.getLong(1)).getFirst();
  }

  /** So many question marks, with commas between them. */
  public static String parameters(int count) {
    return String.join(", ", Collections.nCopies(count, "?"));
  }

  private static void bind(PreparedStatement statement, @Nullable Object... parameters)
      throws SQLException {
    for (int i = 0; i < parameters.length; i++) {
      statement.setObject(i + 1, parameters[i]);
    }
  }
}
