package quarry.meta.ledgerview.sql;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs single statements on a connection that is inside a transaction. */
record Sql(Connection connection, Dialect dialect) {
  /** Reads the current row. */
  @FunctionalInterface
  interface RowReader<T> {
    T read(ResultSet row) throws SQLException;
  }

  /** Returns the number of rows changed. */
  int update(String sql, @Nullable Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bind(statement, parameters);
      return statement.executeUpdate();
    }
  }

  <T> List<T> query(String sql, RowReader<T> reader, @Nullable Object... parameters)
      throws SQLException {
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

  /** The names of Ledgerview's tables, and perhaps of others. */
  List<String> tables() throws SQLException {
    return query(dialect.tablesQuery(), row -> row.getString(1));
  }

  List<String> columns(String table) throws SQLException {
    try (var statement = connection().createStatement();
        var none = statement.executeQuery("SELECT * FROM " + table + " WHERE 1 = 0")) {
      List<String> names = new ArrayList<>();
      for (int column = 1; column <= none.getMetaData().getColumnCount(); column++) {
        names.add(none.getMetaData().getColumnName(column));
      }
      return names;
    }
  }

  long nowMs() throws SQLException {
    return query(dialect.nowQuery(), row -> row.getLong(1)).getFirst();
  }

  /** So many question marks, with commas between them. */
  static String parameters(int count) {
    return String.join(", ", Collections.nCopies(count, "?"));
  }

  private static void bind(PreparedStatement statement, @Nullable Object... parameters)
      throws SQLException {
    for (int i = 0; i < parameters.length; i++) {
      statement.setObject(i + 1, parameters[i]);
    }
  }
}
